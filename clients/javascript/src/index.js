// Sends and reads a splitmesh office's mail. The guide is docs/clients.md.

export { OfficeError, Rejected } from "./errors.js";
export { Office } from "./office.js";
export { Message } from "./receiving.js";

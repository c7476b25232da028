// A real network for the tests, run by `splitmesh up`. SPLITMESH is the binary.

/** @typedef {{ name: string, dir: string, pid: number, api: string, token: string }} Office */
/** @typedef {{ offices: Office[], relays: { pid: number }[] }} Nodes */
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 60_000);
/** Debian's libfaketime, for wall clocks alone. */
export const FAKE_TIME = { LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1", FAKETIME_DONT_FAKE_MONOTONIC: "1" };
export const binary = process.env.SPLITMESH ?? "target/debug/splitmesh";

/**
 * Waits until `probe` gives something truthy, and returns that.
 * @template T
 * @param {() => T | Promise<T>} probe
 * @returns {Promise<NonNullable<T>>}
 */
export async function until(probe, patience = PATIENCE_MS) {
  for (const end = Date.now() + patience; Date.now() < end; await sleep(50)) {
    const found = await probe();
    if (found) return found;
  }
  assert.fail(`never came true: ${probe}`);
}

/**
 * @param {Office} office
 * @param {string[]} args
 * @param {string | Buffer} input
 */
export function splitmesh(office, args, input = "") {
  const options = { input, stdio: /** @type {const} */ ("pipe"), timeout: 90_000 };
  return execFileSync(binary, [...args, "--dir", office.dir], options)
    .toString()
    .trim();
}

/**
 * Calls an office's API as a program would.
 * @param {Office} office
 * @param {string} path
 * @param {RequestInit} options
 */
export async function call(office, path, options = {}) {
  const headers = { ...options.headers, Authorization: `Bearer ${office.token}` };
  const response = await fetch(`${office.api}/v1/${path}`, { ...options, headers });
  assert.ok(response.ok, `${path}: ${response.status} ${response.ok || (await response.text())}`);
  return response;
}

/**
 * @param {Office} office
 * @param {string} path
 * @returns {Promise<Record<string, any>[]>}
 */
export async function list(office, path) {
  return (await (await call(office, path)).json()).messages;
}

/**
 * What the page lists in a folder.
 * @param {Office} office
 * @returns {Promise<import("../../crates/api/src/page/api.js").Item[]>}
 */
export async function items(office, folder = "drafts") {
  return (await (await call(office, `mail?folder=${folder}`)).json()).items;
}

/**
 * The office under a new personal link.
 * @param {Office} office
 * @param {string} name
 * @param {string[]} more Options of `token create`.
 * @returns {Office}
 */
export function person(office, name, ...more) {
  const rights = ["--can", "send,read", "--read-channel", name, "--read-channel", "default", ...more];
  return { ...office, token: splitmesh(office, ["token", "create", name, ...rights]) };
}

/**
 * Sends as a program would, and waits for the delivery.
 * @param {Office} from
 * @param {Office} to
 * @param {Record<string, string>} options
 * @returns {Promise<string>} The id.
 */
export async function deliver(from, to, options, body = "words") {
  const query = new URLSearchParams({ to: to.name, ...options });
  const { id } = await (await call(from, `messages?${query}`, { method: "POST", body })).json();
  assert.equal((await (await call(from, `messages/${id}?wait_s=60`)).json()).state, "delivered");
  return id;
}

/**
 * Waits until none of an office's mail is on its way, where it could arrive in a later test.
 * @param {Office} office
 */
export function settled(office) {
  const isMoving = (/** @type {Record<string, any>} */ { state }) => ["waiting", "sending"].includes(state);
  return until(async () => !(await list(office, "messages")).some(isMoving));
}

/** @param {Office} office */
export async function emptyInbox(office) {
  const ids = (await list(office, "inbox")).map(({ id }) => id);
  await call(office, "collect", { method: "POST", body: JSON.stringify({ ids }) });
}

/**
 * Meanwhile the office's bodies can grow by a letter's text, but not by a large file. It cannot tell that beforehand.
 * @param {Office} office
 * @param {() => Promise<unknown>} meanwhile
 */
export async function withFullDisk({ dir, pid }, meanwhile, spareBytes = 2 ** 20) {
  execFileSync("prlimit", [`--pid=${pid}`, `--fsize=${statSync(join(dir, "data", "bodies")).size + spareBytes}:`]);
  await meanwhile().finally(() => execFileSync("prlimit", [`--pid=${pid}`, "--fsize=unlimited:"]));
}

export class Network {
  dir = mkdtempSync(join(tmpdir(), "splitmesh-page-"));
  /** @type {Nodes} */
  nodes = { offices: [], relays: [] };
  /** @type {{ process: import("node:child_process").ChildProcess, ended: Promise<unknown> }[]} */
  children = [];

  /**
   * @param {string[]} args
   * @param {Record<string, string>} env
   */
  spawn(args, env = {}) {
    const child = spawn(binary, args, { stdio: "ignore", env: { ...process.env, ...env } });
    this.children.push({ process: child, ended: once(child, "exit") });
    return child;
  }

  async start(offices = 3, env = {}) {
    const up = this.spawn(["up", "--dir", this.dir, "--offices", `${offices}`, "--relays", "48"], env);
    const listing = join(this.dir, "nodes.json");
    await until(() => existsSync(listing) || up.exitCode !== null, 120_000);
    assert.equal(up.exitCode, null, "splitmesh up has ended");
    this.nodes = JSON.parse(readFileSync(listing, "utf8"));
  }

  /** @param {number} number */
  office(number) {
    return this.nodes.offices[number - 1] ?? assert.fail(`there is no office ${number}`);
  }

  /**
   * Stops an office, does something to its folder, and starts it again.
   * @param {Office} office
   * @param {() => unknown} meanwhile
   * @param {Record<string, string>} env
   */
  async restart(office, meanwhile, env = {}) {
    process.kill(office.pid);
    await until(() => !existsSync(`/proc/${office.pid}`));
    await meanwhile();
    office.pid = this.spawn(["office", "--dir", office.dir], env).pid ?? assert.fail("the office did not start");
    await until(() => fetch(`${office.api}/healthz`).catch(() => null));
  }

  /**
   * Changes an office's entry in the roster, through the first office.
   * @param {Office} office
   * @param {string[]} options Of `delegate enrol`.
   */
  enrol({ name }, ...options) {
    const first = this.office(1);
    /** @type {{ offices: { name: string, key: string }[] }} */
    const { offices } = JSON.parse(execFileSync(binary, ["roster", "show", first.dir, "--json"]).toString());
    const key = offices.find((each) => each.name === name)?.key ?? assert.fail(`${name} is not enrolled`);
    const delegate = { ...first, dir: join(this.dir, "keys", "delegate") };
    splitmesh(delegate, ["delegate", "enrol", "--office", first.dir, name, "--key", key, ...options]);
  }

  async stop() {
    for (const { process } of this.children) process.kill();
    await Promise.all(this.children.map(({ ended }) => ended));
    rmSync(this.dir, { recursive: true });
  }
}

// Opens the page as staff would, through a proxy, and notes all that it should never do.
// BROWSER is chromium or firefox-esr, by name or path. Pictures go to SCREENSHOTS, if that is set.

/** @import { Browser, Locator, Page } from "playwright-core" */
/** @import { Office } from "./network.js" */
import axe from "axe-core";
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readdirSync, rmSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { chromium, firefox } from "playwright-core";
import { Network, PATIENCE_MS, splitmesh, until } from "./network.js";
import { Proxy } from "./proxy.js";

export const executablePath = execFileSync("which", [process.env.BROWSER ?? "chromium"], { encoding: "utf8" }).trim();
export const isFirefox = executablePath.includes("firefox");
export const network = new Network();
const downloadsPath = join(network.dir, "downloads");

/** Errors, refusals by the content policy, and requests to anywhere else. @type {string[]} */
export const complaints = [];
/** @type {Browser} */
let browser;
/** @type {Proxy[]} */
const proxies = [];

/** Starts a network and a browser for the tests of one file. The driver cannot follow a page into the Back cache. */
export function setUp(offices = 3, { hasBackCache = false, env = {} } = {}) {
  const ignoreDefaultArgs = hasBackCache ? ["--disable-back-forward-cache"] : [];
  before(async () => {
    await network.start(offices, env);
    mkdirSync(downloadsPath);
    browser = await (isFirefox
      ? firefox.launch({ executablePath, downloadsPath, channel: "moz-firefox" })
      : chromium.launch({
          executablePath,
          downloadsPath,
          ignoreDefaultArgs,
          args: ["--disable-gpu", "--disable-quic"],
        }));
  });

  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    proxies.splice(0).forEach((proxy) => proxy.stop());
    assert.deepEqual(complaints.splice(0), []);
  });

  after(async () => {
    await browser?.close();
    await network.stop();
  });
}

/** One tab, with the parts of the page that tests use. */
export class Tab {
  /**
   * @param {Page} page
   * @param {Proxy} proxy
   */
  constructor(page, proxy) {
    this.page = page;
    this.proxy = proxy;
    this.rows = page.locator("#rows > li");
    this.reader = page.locator("#reader");
    this.to = page.locator("#to");
    this.subject = page.locator("#subject");
    this.channel = page.locator("#channel");
    this.text = page.locator("#text");
    this.search = page.getByRole("searchbox");
  }

  /**
   * @param {string | RegExp} name
   * @param {Page | Locator} within
   */
  press(name, within = this.page) {
    return within.getByRole("button", { name, exact: true }).click();
  }

  /** The second half of a double click, however long after the first. */
  async clickAgain() {
    // Firefox's driver ignores the count, and goes by its own clock.
    const count = `Object.defineProperty(MouseEvent.prototype, "detail", { value: 2, configurable: true }); 0`;
    if (isFirefox) await this.page.evaluate(count);
    await this.page.mouse.down({ clickCount: 2 });
    await this.page.mouse.up({ clickCount: 2 });
    if (isFirefox) await this.page.evaluate("delete MouseEvent.prototype.detail");
  }

  /**
   * Only for Chromium: Firefox's driver can neither touch nor date its events.
   * @param {number} x
   * @param {number} y
   * @param {number} timestamp In seconds.
   */
  async tap(x, y, timestamp) {
    const driver = await this.page.context().newCDPSession(this.page);
    // A finger that waited for a slow page would make a long press.
    await Promise.all([
      driver.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x, y }], timestamp }),
      driver.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp: timestamp + 0.05 }),
    ]);
  }

  /** Waits until the page has asked the office for news, and has had the answer. */
  async refreshed() {
    for (let times = 0; times < 2; times++) await this.proxy.treat(/^GET \/v1\/mail\?/, "pass");
  }

  /** No hand is quick enough to reload while the page still encrypts what was last done. */
  async reload() {
    await until(() => this.page.evaluate("window.encryptions === 0"));
    await this.page.reload();
  }

  /** @param {"inbox" | "drafts" | "sent" | "removed" | "fleet"} name */
  folder(name) {
    return this.page.locator(`nav a[href="#${name}"]`).click();
  }

  /**
   * @param {string | RegExp} words
   * @param {Page | Locator} within
   */
  sees(words, within = this.page) {
    return within.getByText(words).filter({ visible: true }).first().waitFor();
  }

  /** @param {string | RegExp} words */
  seesNo(words) {
    return this.page.getByText(words).filter({ visible: true }).first().waitFor({ state: "detached" });
  }

  /** @param {string} words */
  async read(words) {
    await this.rows.filter({ hasText: words }).getByRole("link").first().click();
    await this.reader.getByRole("heading").waitFor();
  }

  /** @param {string[]} subjects */
  lists(subjects) {
    return until(async () => `${await this.rows.locator(".subject").allTextContents()}` === `${subjects}`);
  }

  /**
   * Gives this token when the tab asks for one, and waits until it shows that link's mail.
   * @param {{ token: string }} owner
   */
  async signIn({ token }) {
    await unlock(this.page, token);
    await this.sees(`Signed in as ${token.split(".")[0]}`);
  }

  /** All that the tab keeps over a reload. */
  stored() {
    return this.page.evaluate(() => JSON.stringify([sessionStorage, localStorage, document.cookie, history.state]));
  }

  /** @param {string} name */
  async choose(name) {
    await this.to.fill(name);
    await this.page.getByRole("option", { name }).click();
  }

  /** @param {{ to?: string[], subject?: string, text?: string }} letter */
  async write({ to = [], subject = "", text = "" }) {
    await this.page.locator("#write").click();
    for (const name of to) await this.choose(name);
    if (subject) await this.subject.fill(subject);
    if (text) await this.text.fill(text);
  }

  /** @param {Parameters<Locator["setInputFiles"]>[0]} files */
  attach(files) {
    return this.page.locator("#picker").setInputFiles(files);
  }

  /**
   * The file that `action` saves. The driver hears of no download from Firefox, so this reads the folder.
   * @param {() => Promise<unknown>} action
   * @param {number} length
   */
  async saved(action, length) {
    // Chromium's driver gives the file in the folder a name of its own.
    const [download] = await Promise.all([isFirefox ? undefined : this.page.waitForEvent("download"), action()]);
    return until(async () => {
      const names = readdirSync(downloadsPath);
      if (names.length !== 1 || /\.(part|crdownload)$/.test(`${names}`)) return undefined;
      // Firefox begins under a random name, which may be gone by now.
      const bytes = await readFile(join(downloadsPath, `${names}`)).catch(() => undefined);
      if (!bytes || bytes.length < length) return undefined;
      rmSync(join(downloadsPath, `${names}`));
      return { name: download?.suggestedFilename() ?? `${names}`, bytes };
    });
  }

  /**
   * Fails on anything that the accessibility checker finds, or that is wider than the window.
   * @param {string} name Of the picture.
   */
  async inspect(name) {
    const folder = process.env.SCREENSHOTS;
    if (folder) {
      // For a picture the driver adds a style, which the content policy refuses.
      const earlier = complaints.length;
      await this.page.screenshot({ path: join(folder, `${name}.png`) });
      complaints.splice(earlier);
    }
    await this.page.evaluate(`${axe.source}; 0`);
    const found = /** @type {axe.Result[]} */ (await this.page.evaluate("axe.run().then((all) => all.violations)"));
    const described = found.flatMap(({ id, nodes }) => nodes.map((node) => `${id}: ${node.html}`));
    assert.deepEqual(described, [], name);
    const tooWide = await this.page.evaluate(() =>
      [...document.querySelectorAll("html, header, nav, main > *, #rows, #notices")]
        .filter((pane) => pane.scrollWidth > pane.clientWidth + 1)
        .map((pane) => pane.id || pane.tagName),
    );
    assert.deepEqual(tooWide, [], name);
  }
}

/**
 * @param {Office} office
 * @param {{ token?: string, width?: number, locale?: string, hasTouch?: boolean }} options
 */
export async function open(office, { token, width = 1200, locale = "en-GB", hasTouch = false } = {}) {
  const tab = await newTab(office, { width, locale, hasTouch });
  const { page, proxy } = tab;
  await page.goto(splitmesh(office, ["page"]).replace(office.api, proxy.url));
  if (token !== "") {
    await unlock(page, token ?? (await readFile(join(office.dir, "token"), "utf8")).trim());
    await page.locator("#holder, .notice").filter({ visible: true }).waitFor();
  }
  return tab;
}

/**
 * A tab that is on no page yet.
 * @param {Pick<Office, "api" | "token">} office
 */
export async function newTab(office, { width = 1200, locale = "en-GB", hasTouch = false } = {}) {
  const proxy = await new Proxy(office.api).start();
  proxies.push(proxy);
  const page = await browser.newPage({ viewport: { width, height: 720 }, locale, hasTouch });
  page.context().setDefaultTimeout(PATIENCE_MS);
  await page.addInitScript(keepClicksWhole);
  await page.addInitScript(countEncryptions);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (entry) => /Content.Security|Trusted/.test(entry.text()) && complaints.push(entry.text()));
  page.on("request", (request) => {
    const { origin, href, hash } = new URL(request.url());
    if (origin !== proxy.url || href.replace(hash, "").includes(office.token)) complaints.push(`requested ${href}`);
  });
  page.on("dialog", (dialog) => {
    if (dialog.type() !== "beforeunload") complaints.push(`a script ran: ${dialog.message()}`);
    dialog.accept();
  });
  return new Tab(page, proxy);
}

/** A banner that comes or goes between a press and its release would move the control from under the pointer. */
function keepClicksWhole() {
  addEventListener("pointerdown", ({ target, pointerId }) => {
    if (target instanceof Element) target.setPointerCapture(pointerId);
  });
}

function countEncryptions() {
  const counter = Object.assign(window, { encryptions: 0 });
  if (!crypto.subtle) return;
  const encrypt = crypto.subtle.encrypt.bind(crypto.subtle);
  crypto.subtle.encrypt = (...args) => (counter.encryptions++, encrypt(...args).finally(() => counter.encryptions--));
}

/**
 * Until its style has come, a page is not painted and takes no keys, yet the driver finds all of it visible.
 * @param {Page} page
 */
export function tokenField(page) {
  return page.locator(`body:is([data-screen="locked"], [data-screen="withdrawn"]) #token`);
}

/**
 * Waits until the page shows either mail or the request for a token.
 * @param {Page} page
 */
export async function asksForToken(page) {
  await page.locator(`body:not([data-screen="starting"])`).waitFor();
  return tokenField(page).isVisible();
}

/**
 * @param {Page} page
 * @param {string} token
 */
export async function unlock(page, token) {
  await tokenField(page).fill(token);
  await tokenField(page).press("Enter");
}

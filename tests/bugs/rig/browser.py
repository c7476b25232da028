"""The staff page in Chromium."""

import json
import shutil
import subprocess
from pathlib import Path

from .program import spawn
from .verdict import need

DRIVER = """(async () => {
  const [, playwright, executablePath] = process.argv;
  const args = ["--disable-gpu", "--disable-background-networking"];
  const page = await (await require(playwright).chromium.launch({executablePath, args})).newPage();
  page.setDefaultTimeout(60000);
  const button = (name) => page.getByRole("button", {name, exact: true}).locator("visible=true").first();
  for await (const line of require("readline").createInterface({input: process.stdin})) {
    const done = eval(`(async () => ${JSON.parse(line)})()`);
    const answer = await done.then((ok) => ({ok: typeof ok == "object" ? null : ok}), (e) => ({error: `${e}`}));
    console.log(JSON.stringify(answer));
  }
})()"""


def browser(office, token=None):
    """Opens the office's page. Gives a function that evaluates one Playwright expression on `page`."""
    playwright = Path(__file__).parents[3] / "node_modules" / "playwright-core"
    command = ["node", "-e", DRIVER, playwright, shutil.which("chromium")]
    driver = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def do(code):
        print(json.dumps(code), file=driver.stdin, flush=True)
        answer = json.loads(driver.stdout.readline())
        need("error" not in answer, f"{code}: {answer}")
        return answer.get("ok")

    do(f"page.goto('http://{office.address}/')")
    do(f"page.fill('#token', '{token or office.token}')")
    do("page.press('#token', 'Enter')")
    do("page.locator('#office', {hasText: 'office'}).waitFor()")
    return do

// Asks for each kind of answer on the live map of live_map_test.py's town.
// usage: node live_map_profile.js CHROMIUM URL TOKEN
import assert from 'node:assert/strict';

import {openPage} from './browser.js';

const [executablePath, url, token] = process.argv.slice(2);
const {browser, page} = await openPage(executablePath);
try {
  await page.goto(`${url}/#14/45/10`);
  await page.fill('#token', token);
  await page.keyboard.press('Enter');
  await page.evaluate(async () => void (await import('/web/main.js')));
  const tools = [['Match', /Matrix/, [550]], ['Area', /Isochrone/, [550]], ['Route', /Route/, [550, 600]]];
  for (const [tool, call, clicks] of tools) {
    await page.locator('label', {hasText: tool}).click();
    const reply = page.waitForResponse((response) => call.test(response.url()) && response.status() <= 400);
    for (const x of clicks) await page.mouse.click(x, 300);
    assert.equal((await reply).status(), 200, tool);
  }
} finally {
  await browser.close();
}

// Uses the live map of live_map_test.py's town as a person would.
// usage: node live_map_browser.js CHROMIUM URL TOKEN SECRET ROAD_NAME
/* global map */
import assert from 'node:assert/strict';

import {chromium} from 'playwright-core';

const [executablePath, url, token, secret, roadName] = process.argv.slice(2);
const CENTRE = [10, 45];
// Only ends a test that hangs. Nothing here measures speed.
const PATIENCE_MS = 300_000;
// The last lets WebGL run without a graphics card.
const args = ['--disable-quic', '--disable-background-networking', '--disable-component-update', '--disable-sync',
  '--no-first-run', '--enable-unsafe-swiftshader'];

const browser = await chromium.launch({executablePath, args, timeout: PATIENCE_MS});
const page = await browser.newPage({viewport: {width: 1100, height: 600}});
page.setDefaultTimeout(PATIENCE_MS);
const faults = [];
page.on('pageerror', (error) => faults.push(error.message));
page.on('request', (request) => new URL(request.url()).origin === url || faults.push(`fetched ${request.url()}`));
page.on('console', (message) =>
  message.type() !== 'error' || /status of 40[13]/.test(message.text()) || faults.push(message.text()));

const pixelOf = (place) => page.evaluate((at) => Object.values(map.project(at)), place);
const click = async (place) => page.mouse.click(...(await pixelOf(place)));
const choose = (label) => page.locator('label', {hasText: label}).click();
const seconds = (clock) => clock.split(':').reduce((sum, part) => sum * 60 + Number(part), 0);

// Waits until a layer has drawn so many features, counting only those of at most a given flow.
function drawn(layer, least, flow) {
  const options = {layers: [layer], ...(flow && {filter: ['<=', ['coalesce', ['get', 'flow'], Infinity], flow]})};
  const enough = (wanted) => map.queryRenderedFeatures(wanted.options).length >= wanted.least;
  return page.waitForFunction(enough, {options, least}, {polling: 500});
}

// Gives the reply to the call that the page then repeats.
async function giveToken(text, call) {
  await page.fill('#token', text);
  const [response] = await Promise.all([page.waitForResponse(call), page.keyboard.press('Enter')]);
  return response.json();
}

async function logIn() {
  await page.goto(`${url}/#14/45/10`);
  await giveToken('not-the-right-token', /Overview/);
  await giveToken(token, /Overview/);
  await page.evaluate(async () => void (globalThis.map = (await import('/web/main.js')).view.map));
  await drawn('speeds', 100, 100);
  await page.locator('#nodes tr', {hasText: /traffic-0.*%.*probes/}).waitFor();
  await page.locator('#nodes td:nth-child(3)', {hasText: /[1-9]/}).first().waitFor();
}

async function roadNamesStayText() {
  await page.mouse.move(...(await pixelOf([10.001, 45])), {steps: 3});
  assert.equal(await page.textContent('#tooltip strong'), roadName);
  assert.match(await page.textContent('#tooltip p'), /km\/h now/);
  assert.equal(await page.locator('#tooltip img').count(), 0);
}

async function ranksDrivers() {
  await click(CENTRE);
  await page.locator('#drivers li').nth(49).waitFor({state: 'attached'});
  const times = (await page.locator('#drivers strong').allTextContents()).map(seconds);
  assert.deepEqual(times, [...times].sort((a, b) => a - b));
  assert.ok(times[0] > 0 && times[0] < times[49]);
  await drawn('drivers', 5);
}

async function findsARoute() {
  await choose('Route');
  await click(CENTRE);
  await click([10.005, 45.002]);
  await page.locator('#detail', {hasText: /^for 6\d\d m$/}).waitFor();
  await drawn('route-4', 1);
}

// Asks for a trip within the jam's first segment, which no detour can shorten.
async function showsAJam() {
  await choose('Jam');
  await click(CENTRE);
  const {line: [start, next]} = await giveToken(secret, /Order/);
  const along = (share) => ['lon', 'lat'].map((axis) => start[axis] + share * (next[axis] - start[axis]));
  await page.evaluate((center) => void map.jumpTo({center, zoom: 17}), along(0.5));
  await choose('Route');
  await click(along(0.2));
  await click(along(0.8));
  await drawn('speeds', 1, 25);
  // These 120 m take about 10 s in free flow.
  await page.locator('#headline', {hasText: /^(0:[3-5]|[1-9])/}).waitFor();
  await page.click('#end-jams');
  await page.locator('#notice', {hasText: 'jams have ended'}).waitFor();
}

async function showsCellsAndRegions() {
  await page.click('#whole-map');
  await choose('Cells');
  await drawn('cells', 2);
  await choose('Regions');
  await drawn('region-names', 1);
}

try {
  for (const step of [logIn, roadNamesStayText, ranksDrivers, findsARoute, showsAJam, showsCellsAndRegions]) {
    console.log(step.name);
    await step();
    assert.deepEqual(faults, []);
  }
} finally {
  await browser.close();
}

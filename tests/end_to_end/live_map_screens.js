// Opens the live map of live_map_test.py's town on other screens, in other time zones and with no network.
// usage: node live_map_screens.js CHROMIUM URL TOKEN
/* global document, map */
import assert from 'node:assert/strict';

import {openPage, PATIENCE_MS} from './browser.js';

const [executablePath, url, token] = process.argv.slice(2);
const [PHONE, TURNED, DESKTOP] = [[390, 720], [720, 360], [1280, 800]].map(([width, height]) => ({width, height}));
const ACROSS_TOWN = `${url}/?tool=route&at=9.99,45&at=10.01,45`;

const {browser} = await openPage(executablePath);

const findMap = (page) =>
  page.evaluate(async () => void (globalThis.map = (await import('/web/main.js')).view.map));

async function open(address, options) {
  const page = await browser.newPage({hasTouch: true, ...options});
  page.setDefaultTimeout(PATIENCE_MS);
  await page.goto(address);
  await page.fill('#token', token);
  await page.keyboard.press('Enter');
  await findMap(page);
  return page;
}

const answered = (page) => page.locator('#detail').waitFor();

const isRouteInView = (page) => page.evaluate(async () => {
  const sources = await Promise.all(['route', 'others'].map((id) => map.getSource(id).getData()));
  const places = sources.flatMap(({features}) => features.flatMap(({geometry}) => geometry.coordinates));
  const isClear = ({x, y}) => document.elementFromPoint(x, y) === map.getCanvas();
  return places.length > 0 && places.every((place) => isClear(map.project(place)));
});

async function resize(page, size) {
  await page.setViewportSize(size);
  await page.waitForFunction((width) => map.getCanvas().clientWidth === width, size.width);
}

async function aDepartureIsOneInstantInEveryZone() {
  const day = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
  const sender = await open(ACROSS_TOWN, {viewport: PHONE, timezoneId: 'Asia/Tokyo'});
  await sender.fill('[name=depart]', `${day}T17:00`);
  const reader = await open(await sender.evaluate('location.href'), {viewport: PHONE, timezoneId: 'America/Phoenix'});
  await answered(reader);
  assert.equal(await reader.getAttribute('#citation', 'title'), `Metric ${day}T08:00Z`);
  assert.equal(await reader.inputValue('[name=depart]'), `${day}T01:00`);
}

async function aRouteIsInViewOnEveryScreenUntilItIsMovedOut() {
  const desktop = await open(`${url}/?tool=route&at=9.975,45.018&at=10.025,44.982#14/45/10`, {viewport: DESKTOP});
  await answered(desktop);
  assert.ok(await isRouteInView(desktop), 'on a desktop');
  const phone = await open(`${ACROSS_TOWN}#14/45/10`, {viewport: TURNED});
  await answered(phone);
  assert.ok(await isRouteInView(phone), 'from a link');
  await resize(phone, PHONE);
  assert.ok(await isRouteInView(phone), 'once turned');
  await phone.evaluate(() => void map.jumpTo({center: [10.02, 45.02], zoom: 15}));
  await resize(phone, TURNED);
  assert.equal(await phone.evaluate(() => map.getZoom()), 15);
}

// A trip to another end stands for the detour that a jam would cause, so that no traffic has to be waited for.
async function aChangedPathIsBroughtIntoView() {
  const page = await open(`${url}/?tool=route&at=9.9975,45&at=10.0025,45#14/44.998/10`, {viewport: PHONE});
  await answered(page);
  await page.route(/Route/, (route) => {
    const {points: [start], ...rest} = route.request().postDataJSON();
    return route.continue({postData: {...rest, points: [start, {lon: 10.0025, lat: 44.98}]}});
  });
  await page.locator('#detail', {hasText: 'km'}).waitFor();
  assert.ok(await isRouteInView(page));
}

async function aRoadsTipLiesBeneathThePanels() {
  const page = await open(`${ACROSS_TOWN}#14/45/10`, {viewport: PHONE});
  await answered(page);
  assert.ok(await page.evaluate(() => {
    const [tip, time] = ['tooltip', 'headline'].map((id) => document.getElementById(id));
    const {x, y} = time.getBoundingClientRect();
    tip.hidden = false;
    tip.style.cssText = `left: ${x}px; top: ${y}px; pointer-events: auto`;
    return document.elementFromPoint(x + 5, y + 5) === time;
  }));
}

async function aChosenToolOutlivesAReload() {
  const page = await open(ACROSS_TOWN, {viewport: PHONE});
  await answered(page);
  await page.locator('label', {hasText: 'Area'}).click();
  await page.reload();
  await answered(page);
  assert.ok(await page.isChecked('[value=area]'));
}

async function troubleIsNamedTruly() {
  const page = await open(`${url}/#14/45/10`, {viewport: PHONE});
  const refusal = {status: 503, json: {code: 'unavailable', message: 'Connection refused'}};
  await page.route(/Web\/Order/, (route) => route.fulfill(refusal));
  await page.locator('label', {hasText: 'Jam'}).click();
  await page.touchscreen.tap(200, 300);
  await page.locator('#notice').waitFor();
  assert.match(await page.textContent('#notice'), /simulator does not answer/);
  await page.context().setOffline(true);
  await page.locator('#lost', {hasText: /offline/}).waitFor();
}

try {
  for (const step of [aDepartureIsOneInstantInEveryZone, aRouteIsInViewOnEveryScreenUntilItIsMovedOut,
    aChangedPathIsBroughtIntoView, aRoadsTipLiesBeneathThePanels, aChosenToolOutlivesAReload, troubleIsNamedTruly]) {
    console.log(step.name);
    await step();
    await Promise.all(browser.contexts().map((context) => context.close()));
  }
} finally {
  await browser.close();
}

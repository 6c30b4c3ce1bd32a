// Uses the live map of live_map_test.py's town as a person would.
// usage: node live_map_browser.js CHROMIUM URL TOKEN SECRET ROAD_NAME NODE_PID
// The last step kills that node. With SCREENSHOTS set to a folder, each step leaves one there.
/* global location, document, innerWidth, map */
import assert from 'node:assert/strict';

import {openPage, PATIENCE_MS} from './browser.js';

const [executablePath, url, token, secret, roadName, nodePid] = process.argv.slice(2);
const CENTRE = [10, 45];

const {browser, page} = await openPage(executablePath);
const faults = [];
page.on('pageerror', (error) => faults.push(error.message));
page.on('request', (request) => new URL(request.url()).origin === url || faults.push(`fetched ${request.url()}`));
page.on('console', (message) =>
  message.type() !== 'error' || /status of (40[0134]|429|503)/.test(message.text()) || faults.push(message.text()));
// Only a departure that is past may be refused as bad.
page.on('response', (response) => {
  const isPast = () => response.request().postDataJSON()?.departUnixMs < Date.now();
  if (response.status() === 400 && !isPast()) faults.push(`${response.url()} is refused as bad`);
});

const pixelOf = (place) => page.evaluate((at) => Object.values(map.project(at)), place);
const isInView = async (place) =>
  page.evaluate(([x, y]) => document.elementFromPoint(x, y) === map.getCanvas(), await pixelOf(place));

async function click(place) {
  if (!await isInView(place)) await page.evaluate((center) => void map.jumpTo({center}), place);
  // The page leaves its map alone from here on, as the pointer is on it.
  await page.mouse.move(...(await pixelOf(place)));
  await page.mouse.click(...(await pixelOf(place)));
}

const choose = (label) => page.locator('label', {hasText: label}).click();
// The page also asks which jams are running, at any time.
const isJamOrder = (response) => /"jam /.test(response.request().postData() ?? '');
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

const findMap = () => page.evaluate(async () => void (globalThis.map = (await import('/web/main.js')).view.map));
const ageShown = async () => Number((await page.textContent('#citation')).match(/([\d.]+) s old/)[1]);

async function logIn() {
  await page.goto(`${url}/#14/45/10`);
  await giveToken('not-the-right-token', /Overview/);
  await page.locator('#login-wrong', {hasText: 'wrong'}).waitFor();
  await giveToken(token, /Overview/);
  await findMap();
  await drawn('speeds', 100, 100);
  await page.locator('#nodes tr', {hasText: /traffic-0.*%.*probes/}).waitFor();
  await page.locator('#nodes td:nth-child(3)', {hasText: /[1-9]/}).first().waitFor();
}

async function roadNamesStayText() {
  await page.mouse.move(...(await pixelOf([10.001, 45])), {steps: 3});
  assert.equal(await page.textContent('#tooltip strong'), roadName);
  assert.match(await page.textContent('#tooltip p'), /km\/h at/);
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

async function showsAnAreaAndAlternatives() {
  await choose('Area');
  await click(CENTRE);
  await drawn('areas', 1);
  await choose('Route');
  await click(CENTRE);
  await click([10.005, 45.002]);
  await page.locator('#others', {hasText: /^Or /}).waitFor();
  await drawn('others-12', 1);
}

async function findsARoute() {
  await choose('Route');
  await click(CENTRE);
  await click([10.005, 45.002]);
  await page.locator('#detail', {hasText: /^for 6\d\d m$/}).waitFor();
  await drawn('route-14', 1);

  // The browser's zone is nine hours east of UTC.
  const day = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
  await page.fill('[name=depart]', `${day}T17:10`);
  await choose('tolls');
  await page.locator('#citation', {hasText: /no-toll, traffic of .* 17:00(, [\d.]+ (s|min) old)?$/}).waitFor();
  assert.equal(await page.getAttribute('#citation', 'title'), `Metric no-toll,${day}T08:00Z`);
  await page.fill('[name=depart]', '');
  await choose('tolls');
  await page.locator('#citation', {hasText: /^Snapshot \d+(, [\d.]+ (s|min) old)?$/}).waitFor();
}

async function anAvoidedRoadIsNotCalledClosed() {
  const onTollRoad = [9.973, 45];
  await page.evaluate((center) => void map.jumpTo({center, zoom: 14}), onTollRoad);
  await choose('Route');
  await click([9.98, 45]);
  await choose('tolls');
  await click(onTollRoad);
  await page.locator('#remark', {hasText: /^B is on a road that is avoided/}).waitFor();
}

async function theQuestionAndItsOptionsOutliveAReload() {
  const [detail, {hash}] = [await page.textContent('#detail'), new URL(page.url())];
  await page.reload();
  await findMap();
  await page.locator('#citation', {hasText: 'no-toll'}).waitFor();
  assert.equal(await page.textContent('#detail'), detail);
  assert.ok(await page.isChecked('[value=route]'));
  assert.equal(new URL(page.url()).hash, hash);
}

// The town has no second town behind its toll, so the node's refusal is made up.
async function noRouteWithoutTollsIsSaidToBeThat() {
  const refusal = {status: 404, json: {code: 'not_found', message: 'no route'}};
  await page.route(/Route/, (route) =>
    (route.request().postDataJSON().avoid ? route.fulfill(refusal) : route.continue()));
  await page.locator('#notice', {hasText: 'There is no route without tolls.'}).waitFor();
  await page.unrouteAll({behavior: 'wait'});
  await choose('tolls');
  await page.locator('#answer').waitFor();
  await page.evaluate((center) => void map.jumpTo({center, zoom: 14}), CENTRE);
}

async function aDoubleClickIsOneClick() {
  await choose('Route');
  await page.mouse.dblclick(...(await pixelOf(CENTRE)));
  assert.equal((await placesOf('stops')).length, 1);
}

async function theKeyboardChoosesADriver() {
  await choose('Match');
  await click(CENTRE);
  await page.locator('#drivers li').nth(2).focus();
  await page.keyboard.press('Tab');
  const row = await page.locator('#drivers li').nth(3).elementHandle();
  await page.waitForFunction((old) => !old.isConnected, row);
  await page.keyboard.press('Enter');
  await page.locator('#drivers li:nth-child(4)[aria-current=true]').waitFor();
}

async function aLinkGivesNoOrder() {
  let orders = 0;
  const count = (request) => (orders += /Web\/Order/.test(request.url()));
  page.on('request', count);
  await page.goto(`${url}/?tool=jam&at=10,45#14/45/10`);
  await findMap();
  await drawn('speeds', 100, 100);
  page.off('request', count);
  assert.equal(orders, 0);
}

async function aTimeThatIsHalfTypedOrPastIsSaidToBe() {
  await page.focus('[name=depart]');
  await page.keyboard.type('01');
  await page.locator('#notice', {hasText: 'Finish the time'}).waitFor();
  await page.fill('[name=depart]', '2020-01-01T00:00');
  await page.locator('#notice', {hasText: 'Leave at a time from now'}).waitFor();
  await page.fill('[name=depart]', '');
}

// The first answer is made to differ, as that for another hour does.
async function anotherMetricIsNoDelay() {
  await choose('tolls');
  await page.route(/Matrix/, async (route) => {
    const reply = await (await route.fetch()).json();
    await route.fulfill({json: {...reply, durationsMs: reply.durationsMs.map((ms) => ms + 3_600_000)}});
  }, {times: 1});
  await choose('Match');
  await click(CENTRE);
  await page.locator('#citation', {hasText: 'no-toll'}).waitFor();
  await choose('tolls');
  await page.locator('#citation:visible', {hasNotText: 'no-toll'}).waitFor();
  assert.equal(await page.locator('#drivers .better', {hasText: /^−(5\d|1:0\d):/}).count(), 0);
}

async function aProblemShowsThoughThePanelIsShut() {
  await page.route(/Status/, async (route) =>
    route.fulfill({json: {...await (await route.fetch()).json(), problems: ['no probes have come']}}));
  await page.locator('#cluster-summary.warning', {hasText: 'a problem'}).waitFor();
  await page.unrouteAll({behavior: 'wait'});
}

async function aMistypedTokenCostsNothing() {
  await choose('Jam');
  await click(CENTRE);
  await giveToken('not-the-secret', isJamOrder);
  await page.locator('#login-wrong', {hasText: 'wrong'}).waitFor();
  await page.click('#login button[formnovalidate]');
  await page.waitForResponse((response) => /Status/.test(response.url()) && response.ok());
  assert.equal(await page.isVisible('#login'), false);
}

async function jamsTheRoadAndDirectionOfTheRoute() {
  const [west, east, south, north] = [[9.9985, 45.002], [10.0065, 45.002], [10.0025, 44.9955], [10.0025, 45.0035]];
  for (const [from, to] of [[west, east], [east, west], [south, north], [north, south]]) {
    await choose('Route');
    await click(from);
    await click(to);
    await page.locator('#detail', {hasText: /^for [68]\d\d m$/}).waitFor();
    await choose('Jam');
    const ordered = page.waitForResponse((response) => isJamOrder(response) && response.ok());
    await click(from.map((degrees, axis) => degrees + 0.4 * (to[axis] - degrees)));
    if (from === west) await giveToken(secret, isJamOrder);
    const {line} = await (await ordered).json();
    const [along, across] = from[1] === to[1] ? ['lon', 'lat'] : ['lat', 'lon'];
    const at = (place, name) => place[name === 'lon' ? 0 : 1];
    assert.ok(line.every((place) => Math.abs(place[across] - at(from, across)) < 1e-5), JSON.stringify(line));
    assert.equal(Math.sign(line.at(-1)[along] - line[0][along]), Math.sign(at(to, along) - at(from, along)));
  }
  const layers = await page.evaluate(() => map.getLayersOrder());
  assert.ok(layers.findLastIndex((id) => id.startsWith('route')) < layers.indexOf('speeds'));
  assert.ok(layers.findLastIndex((id) => id.startsWith('route')) < layers.indexOf('jams-28'));
}

async function aClickBesideAStreetTakesTheNearerDirection() {
  await choose('Route');
  await click(CENTRE);
  for (const [below, heading] of [[3, 90], [4, 90], [5, 90], [-3, 270], [-4, 270], [-5, 270]]) {
    const road = await page.evaluate(async (px) => {
      const {view} = await import('/web/main.js');
      return view.roadAt(map.unproject(map.project([10.0012, 45.002]).add({x: 0, y: px})).toArray());
    }, below);
    assert.equal(Math.round(road.heading), heading, `${below} px`);
  }
}

async function aRouteForgetsAStartThatIsNoLongerShown() {
  await choose('Match');
  await click(CENTRE);
  await page.locator('#answer').waitFor();
  await choose('Route');
  await click([10.005, 45.002]);
  assert.equal((await page.evaluate(() => map.getSource('stops').getData())).features.length, 1);
  await click(CENTRE);
}

async function aJamThatSomebodyElseEndsLeavesNoTrace() {
  await choose('Jam');
  await click(CENTRE);
  await page.locator('#notice', {hasText: 'cars are sent'}).waitFor();
  const headers = {Authorization: `Bearer ${secret}`};
  assert.ok((await page.request.post(`${url}/kestrel.web.pb.Web/Order`, {headers, data: {line: 'clear'}})).ok());
  for (const gone of ['#notice', '#end-jams']) await page.locator(gone).waitFor({state: 'hidden', timeout: 120_000});
}

async function jamsOutliveAReload() {
  await page.reload();
  await findMap();
  await drawn('jams-28', 4);
  await page.click('#end-jams');
  await page.locator('#notice', {hasText: 'jams have ended'}).waitFor();
}

async function roadsStayWhileTilesAreRefused() {
  await drawn('speeds', 100, 100);
  const refusals = new Map();
  await page.route(/web\/tiles/, (route) => {
    refusals.set(route.request().url(), (refusals.get(route.request().url()) ?? 0) + 1);
    return route.fulfill({status: 429});
  });
  while (Math.max(...refusals.values()) < 4) await page.waitForResponse(/web\/tiles/);
  assert.ok((await page.evaluate(() => map.queryRenderedFeatures({layers: ['speeds']}).length)) >= 100);
  await page.unroute(/web\/tiles/);
  await page.waitForResponse((response) => refusals.has(response.url()) && response.ok());
  await page.waitForFunction(() => map.isSourceLoaded('speeds'), undefined, {polling: 500});
}

async function anAnswerAgesWhileItsNodeIsFrozen() {
  await choose('Match');
  await click(CENTRE);
  await page.locator('#citation', {hasText: 's old'}).waitFor();
  process.kill(Number(nodePid), 'SIGSTOP');
  try {
    await page.locator('#lost', {hasText: 'lost'}).waitFor();
    const before = await ageShown();
    await page.waitForTimeout(3000);
    assert.ok((await ageShown()) > before);
  } finally {
    process.kill(Number(nodePid), 'SIGCONT');
  }
  await page.locator('#lost').waitFor({state: 'hidden'});
}

async function saysWhereAPickupWent() {
  await choose('Match');
  await page.evaluate(() => void map.jumpTo({center: [10.045, 45], zoom: 13}));
  await click([10.034, 45]);
  await page.locator('#remark', {hasText: /^The pickup was moved 7\d\d m/}).waitFor();
  await click([10.05, 45]);
  await page.locator('#notice', {hasText: 'no road near'}).waitFor();
  await page.evaluate((center) => void map.jumpTo({center, zoom: 14}), CENTRE);
}

async function fitsAPhone() {
  await page.setViewportSize({width: 390, height: 720});
  await page.evaluate((center) => void map.resize().jumpTo({center, zoom: 14}), [10, 44.999]);
  await choose('Match');
  await click(CENTRE);
  await page.locator('#drivers li').nth(49).waitFor({state: 'attached'});
  await choose('Jam');
  await click(CENTRE);
  await page.locator('#notice', {hasText: 'glowing'}).waitFor();
  assert.ok((await page.locator('#drivers').boundingBox()).height >= 100);
}

// Asks for a trip within the jam's first segment, which no detour can shorten.
async function showsAJam() {
  await choose('Jam');
  const [ordered] = await Promise.all([page.waitForResponse(isJamOrder), click([10.001, 45])]);
  const {line: [start, next]} = await ordered.json();
  const along = (share) => ['lon', 'lat'].map((axis) => start[axis] + share * (next[axis] - start[axis]));
  await page.evaluate((center) => void map.jumpTo({center, zoom: 17}), along(0.5));
  await choose('Route');
  await click(along(0.2));
  await click(along(0.8));
  await drawn('speeds', 1, 25);
  // The pointer has rested on the road since before it slowed.
  await page.locator('#tooltip p', {hasText: /^1?\d(\.5)? km\/h at/}).waitFor();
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

async function theViewOutlivesAReload() {
  await page.reload();
  await findMap();
  assert.ok(await page.isChecked('[value=regions]'));
  await drawn('region-names', 1);
}

async function aJamShowsOnAStreetThatNobodyDrove() {
  const ends = [[9.9565, 45], [9.9605, 45]];
  await page.evaluate((center) => void map.jumpTo({center, zoom: 14}), ends[1]);
  await choose('Route');
  for (const end of ends) await click(end);
  await page.locator('#detail', {hasText: /^for 3\d\d m$/}).waitFor();
  assert.ok(seconds(await page.textContent('#headline')) < 90);
  await choose('Jam');
  await click([9.9585, 45]);
  await page.locator('#headline', {hasText: /^[2-9]:/}).waitFor({timeout: 120_000});
  await page.evaluate((center) => void map.jumpTo({center, zoom: 14}), CENTRE);
}

async function anOldErrorLeavesALaterNoticeAlone() {
  await choose('Match');
  await page.evaluate(() => void map.jumpTo({center: [10.1, 45]}));
  await click([10.1, 45]);
  await page.locator('#notice', {hasText: 'no road near'}).waitFor();
  await page.evaluate((center) => void map.jumpTo({center}), CENTRE);
  // A real burst would only slow the test.
  await page.route(/Web\/Order/, (route) => route.continue({postData: {line: 'burst probes=100'}}), {times: 1});
  await choose('Burst');
  await click(CENTRE);
  await page.locator('#notice', {hasText: 'A crowd'}).waitFor();
  for (let asked = 0; asked < 2; ++asked) await page.waitForResponse(/Matrix/);
  assert.doesNotMatch(await page.textContent('#notice'), /no road near/);
}

async function aSecondPageThatMayOnlyQueryShowsANewJam() {
  const second = await browser.newPage({viewport: {width: 400, height: 600}});
  second.setDefaultTimeout(PATIENCE_MS);
  await second.goto(url);
  await second.fill('#token', token);
  await Promise.all([second.waitForResponse(/Jams/), second.keyboard.press('Enter')]);
  assert.equal(await second.isVisible('#end-jams'), false);
  await choose('Jam');
  await click(CENTRE);
  await second.locator('#end-jams').waitFor();
  const jams = await second.evaluate(async () => (await import('/web/main.js')).view.map.getSource('jams').getData());
  assert.equal(jams.features.length, 1);
  await second.close();
}

const placesOf = (source) => page.evaluate(async (id) =>
  (await map.getSource(id).getData()).features.map(({geometry}) => geometry.coordinates), source);

async function aPhoneKeepsThePickupAndTheChosenDriverInView() {
  await page.goto(`${url}/#14/45/10`);
  await findMap();
  await page.touchscreen.tap(200, (await page.locator('#calls').boundingBox()).y - 30);
  await page.locator('#drivers li').nth(49).waitFor({state: 'attached'});
  const [pickup] = await placesOf('stops');
  assert.ok(await isInView(pickup));
  await page.locator('#drivers li').nth(30).tap();
  await page.waitForResponse(/Matrix/);
  const {points: [{lon, lat}]} = (await page.waitForRequest(/Route/)).postDataJSON();
  const rank = Number(await page.textContent('#drivers [aria-current=true] span'));
  const driver = (await placesOf('drivers'))[rank - 1];
  assert.ok(rank > 10 && Math.hypot(lon - driver[0], lat - driver[1]) < 0.002, `rank ${rank}`);
  assert.ok(await isInView(pickup) && await isInView(driver));
}

const isUncovered = (selector) => page.locator(selector).first().evaluate((shown) => {
  const {x, y, width, height} = shown.getBoundingClientRect();
  return shown.contains(document.elementFromPoint(x + width / 2, y + height / 2));
});

async function aPhoneKeepsAJammedRouteAndItsTimeInView() {
  const ends = [[10.0025, 44.9985], [10.0025, 45.0015]];
  await page.tap('#end-jams');
  await page.locator('#end-jams').waitFor({state: 'hidden'});
  await page.evaluate(() => void map.jumpTo({center: [10.0025, 44.997], zoom: 14}));
  await choose('Route');
  for (const end of ends) await click(end);
  await page.locator('#detail', {hasText: /^for \d+ m$/}).waitFor();
  // The start is put just above the panel, which the jam's notice will enlarge.
  const gapPx = (await page.locator('#calls').boundingBox()).y - (await pixelOf(ends[0]))[1];
  await page.evaluate((px) => void map.panBy([0, -px], {animate: false}), gapPx - 20);
  await choose('Jam');
  await click([10.0025, 45.001]);
  await page.locator('#notice', {hasText: 'glowing'}).waitFor();
  for (const end of ends) assert.ok(await isInView(end));
  assert.ok(await isUncovered('#headline'));
  await page.tap('#notice');
  assert.equal(await page.isVisible('#notice'), false);
  await page.tap('#end-jams');
}

async function aTappedRoadHasAReadableTooltipThatGoes() {
  await choose('Match');
  await page.evaluate((center) => void map.jumpTo({center, zoom: 15}), [9.998, 44.9992]);
  await drawn('speeds', 5, 100);
  const [, y] = await pixelOf([10.001, 45]);
  await page.mouse.move(385, y, {steps: 3});
  await page.locator('#tooltip').waitFor();
  const {x, width} = await page.locator('#tooltip').boundingBox();
  assert.ok(width > 100 && x + width <= await page.evaluate(() => innerWidth) + 1, `${width} px from ${x}`);
  await choose('Route');
  await page.touchscreen.tap(385, y);
  await page.locator('#tooltip').waitFor({state: 'hidden'});
}

async function aPhoneOnItsSideLeavesRoomForTheMap() {
  await page.setViewportSize({width: 720, height: 360});
  await page.evaluate((center) => void map.resize().jumpTo({center, zoom: 14}), CENTRE);
  await choose('Match');
  await click(CENTRE);
  await page.locator('#drivers li').nth(49).waitFor({state: 'attached'});
  assert.ok(await isInView((await placesOf('stops'))[0]) && await isInView((await placesOf('drivers'))[0]));
  assert.ok(await isUncovered('#headline') && await isUncovered('#drivers li'));
  const isFree = ([x, y]) => document.elementFromPoint(x, y) === map.getCanvas();
  for (const corner of [[290, 70], [710, 290]]) assert.ok(await page.evaluate(isFree, corner), String(corner));
}

const turnsThePhoneUpright = () => page.setViewportSize({width: 390, height: 720});

async function aPhoneHasAKeyAndAWayBackFromTheSea() {
  await page.evaluate(() => void map.jumpTo({center: [12, 44]}));
  assert.ok(await page.isVisible('#ramp'));
  await page.tap('#whole-map');
  assert.ok(await isInView(CENTRE));
  await drawn('speeds', 1);
}

async function aKilledNodeIsNamedAndAnotherOffered() {
  page.removeAllListeners('console').removeAllListeners('request');
  await page.tap('#cluster summary');
  process.kill(Number(nodePid), 'SIGKILL');
  await page.locator('#lost', {hasText: 'query-0, is lost'}).waitFor();
  await page.locator('#nodes tr', {hasText: /traffic-0unknown/}).waitFor();
}

async function theOtherNodeShowsTheSamePlace() {
  // MapLibre writes the view into the address up to 300 ms after a move.
  await page.waitForFunction(() => {
    const [lat, lng] = location.hash.split('/').slice(1).map(Number);
    return Math.abs(lat - map.getCenter().lat) < 0.002 && Math.abs(lng - map.getCenter().lng) < 0.002;
  });
  const hash = await page.evaluate(() => location.hash);
  await page.locator('#lost a').first().tap();
  await giveToken(token, /Overview/);
  await findMap();
  await drawn('speeds', 1);
  assert.notEqual(new URL(page.url()).origin, url);
  assert.equal(new URL(page.url()).hash, hash);
  assert.equal(new URL(page.url()).searchParams.get('tool'), 'match');
}

const showsSpeeds = () => choose('Speeds');

try {
  for (const step of [logIn, roadNamesStayText, ranksDrivers, showsAnAreaAndAlternatives, findsARoute,
    anAvoidedRoadIsNotCalledClosed, theQuestionAndItsOptionsOutliveAReload, noRouteWithoutTollsIsSaidToBeThat,
    aDoubleClickIsOneClick, theKeyboardChoosesADriver,
    aTimeThatIsHalfTypedOrPastIsSaidToBe, anotherMetricIsNoDelay, aProblemShowsThoughThePanelIsShut,
    roadsStayWhileTilesAreRefused,
    saysWhereAPickupWent, anAnswerAgesWhileItsNodeIsFrozen, aMistypedTokenCostsNothing,
    jamsTheRoadAndDirectionOfTheRoute, jamsOutliveAReload, aLinkGivesNoOrder,
    aClickBesideAStreetTakesTheNearerDirection,
    aRouteForgetsAStartThatIsNoLongerShown, aSecondPageThatMayOnlyQueryShowsANewJam,
    aJamThatSomebodyElseEndsLeavesNoTrace, anOldErrorLeavesALaterNoticeAlone, aJamShowsOnAStreetThatNobodyDrove,
    showsAJam, showsCellsAndRegions, theViewOutlivesAReload, showsSpeeds, fitsAPhone,
    aPhoneKeepsThePickupAndTheChosenDriverInView, aPhoneKeepsAJammedRouteAndItsTimeInView,
    aTappedRoadHasAReadableTooltipThatGoes, aPhoneOnItsSideLeavesRoomForTheMap, turnsThePhoneUpright,
    aPhoneHasAKeyAndAWayBackFromTheSea,
    aKilledNodeIsNamedAndAnotherOffered, theOtherNodeShowsTheSamePlace]) {
    console.log(step.name);
    await step();
    if (process.env.SCREENSHOTS) await page.screenshot({path: `${process.env.SCREENSHOTS}/${step.name}.png`});
    assert.deepEqual(faults, []);
  }
} finally {
  await browser.close();
}

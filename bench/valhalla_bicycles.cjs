// Compares a cluster's bicycle routes with Valhalla's, on random trips of 1 to 8 km between places beside a street.
// bench/valhalla.cjs says how to make the tiles.
//
//   NODE_PATH=node_modules node bench/valhalla_bicycles.cjs config.json KESTREL_URL WEST,SOUTH,EAST,NORTH [SEED] > trips
//
// Each trip is a line of JSON, whose segments `snapshot export` turns into OSM ways.
'use strict';

const fs = require('fs');
const {Actor} = require('@valhallajs/valhallajs');

const TRIPS = 1000;
const BESIDE_STREET_M = 30;

async function route(url, request) {
  const options = {method: 'POST', headers: {'Content-Type': 'application/json'}, body: JSON.stringify(request)};
  const reply = await fetch(`${url}/kestrel.v1.Kestrel/Route`, options);
  const answer = await reply.json();
  return reply.ok ? answer : null;
}

function metresApart(a, b) {
  return 111200 * Math.hypot(a.lat - b.lat, (a.lon - b.lon) * Math.cos((a.lat * Math.PI) / 180));
}

async function main([configFile, url, box, seed = '1']) {
  const actor = new Actor(fs.readFileSync(configFile, 'utf8'));
  const [west, south, east, north] = box.split(',').map(Number);
  let state = Number(seed);
  const between = (low, high) => low + ((high - low) * (state = (state * 48271) % 2147483647)) / 2147483647;
  const address = async () => {
    const point = {lon: between(west, east), lat: between(south, north)};
    const near = {...point, radiusM: BESIDE_STREET_M};
    return (await route(url, {points: [near, near]})) ? point : address();
  };

  const ratios = [];
  while (ratios.length < TRIPS) {
    const points = [await address(), await address()];
    if (metresApart(...points) < 1000 || metresApart(...points) > 8000) continue;
    const theirs = await actor.route({locations: points, costing: 'bicycle'}).catch(() => null);
    if (!theirs) continue;
    const ours = await route(url, {points, profile: 'bicycle', withPositions: true});
    ratios.push((ours?.distanceM ?? Infinity) / (1000 * theirs.trip.summary.length));
    console.log(JSON.stringify({points, ours, theirs: theirs.trip.summary}));
  }
  const count = (test) => ratios.filter(test).length;
  const [shorter, longer] = [count((ratio) => ratio < 0.85), count((ratio) => ratio > 1.15)];
  console.error(`Of ${TRIPS} trips, ${TRIPS - shorter - longer} are within 15%, ${shorter} shorter, ${longer} longer`);
}

main(process.argv.slice(2));

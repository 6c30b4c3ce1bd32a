// Finds the trip with the most alternatives by a stock OSRM client, has its last route matched, and prints both.
// usage: node osrm_client.js URL PLACES_JSON
import {OSRM} from 'osrm-rest-client';

const client = OSRM({osrm: process.argv[2]});
const places = JSON.parse(process.argv[3]);
const wanted = {alternatives: 3, steps: true, overview: 'full', geometries: 'geojson', annotations: true};

let best = {routes: []};
for (const coordinates of places.flatMap((from) => places.map((to) => [from, to]))) {
  const {routes} = await client.route({coordinates, ...wanted});
  if (routes.length > best.routes.length) best = {coordinates, routes};
}

const {geometry, legs: [{annotation}]} = best.routes.at(-1);
const trace = {coordinates: [], timestamps: []};
let seconds = 1.7e9;
geometry.coordinates.forEach((place, index) => {
  if (index === 0 || index === annotation.duration.length || seconds > trace.timestamps.at(-1) + 15) {
    trace.coordinates.push(place);
    trace.timestamps.push(Math.ceil(seconds));
  }
  seconds += annotation.duration[index];
});
const {matchings} = await client.match({...trace, steps: true});
console.log(JSON.stringify({...best, trace, matchings}));

// Scores Valhalla's matcher on the trips of `kestrel_bench traces --out`, under each of some settings.
//
//   npm install @valhallajs/valhallajs
//   npx valhalla build_config --mjolnir-tile-dir tiles > config.json
//   npx valhalla build_tiles -c config.json MAP.osm.pbf
//   NODE_PATH=node_modules node bench/valhalla.cjs config.json TRIPS '{"turn_penalty_factor": 500}' ...
'use strict';

const fs = require('fs');
const {Actor} = require('@valhallajs/valhallajs');

async function metresOf(actor, trip, options) {
  const shape = trip.fixes.map(([lon, lat, time]) => ({lon, lat, time}));
  const filters = {attributes: ['edge.length'], action: 'include'};
  const request = {shape, filters, costing: 'auto', shape_match: 'map_snap', trace_options: options};
  const reply = await actor.traceAttributes(request);
  return reply.edges.reduce((sum, edge) => sum + 1000 * edge.length, 0);
}

async function main([configFile, tripsFile, ...settings]) {
  const trips = fs.readFileSync(tripsFile, 'utf8').trim().split('\n').map(JSON.parse);
  for (const setting of settings) {
    const config = JSON.parse(fs.readFileSync(configFile));
    const options = JSON.parse(setting);
    Object.assign(config.meili.default, options);
    const actor = new Actor(JSON.stringify(config));
    const shares = [];
    for (const interval of new Set(trips.map((trip) => trip.interval))) {
      const some = trips.filter((trip) => trip.interval === interval);
      let fair = 0;
      for (const trip of some) {
        const metres = await metresOf(actor, trip, options).catch(() => 0);
        if (Math.abs(metres - trip.metres) <= Math.max(50, 0.02 * trip.metres)) fair += 1;
      }
      shares.push(`${((100 * fair) / some.length).toFixed(1)}% fair at ${interval} s`);
    }
    console.log(setting, shares.join(', '));
  }
}

main(process.argv.slice(2));

// Gives Valhalla the matching calls that `kestrel load --record` wrote, and prints how many it answers for each second
// of CPU time. It runs in this process, so it pays for no network. Its answers always have distances.
//
//   Prepare it as for valhalla.cjs.
//   NODE_PATH=node_modules node bench/valhalla_matching.cjs config.json RECORD
'use strict';

const fs = require('fs');
const {Actor} = require('@valhallajs/valhallajs');

// Its default is built for many-to-many, and the other may be the faster for many-to-one.
const ALGORITHMS = ['costmatrix', 'timedistancematrix'];

async function answerAll(actor, calls) {
  let failed = 0;
  for (const {sources, targets} of calls) {
    const located = (points) => points.map(({lon, lat, heading}) => ({lon, lat, heading}));
    const request = {sources: located(sources), targets: located(targets), costing: 'auto', verbose: false};
    await actor.matrix(request).catch(() => (failed += 1));
  }
  return failed;
}

async function main([configFile, recordFile]) {
  const lines = fs.readFileSync(recordFile, 'utf8').trim().split('\n').map(JSON.parse);
  const calls = lines.filter((line) => line.matrix).map((line) => line.matrix.request);
  for (const algorithm of ALGORITHMS) {
    const config = JSON.parse(fs.readFileSync(configFile));
    config.thor.source_to_target_algorithm = algorithm;
    config.logging = {type: ''};
    const actor = new Actor(JSON.stringify(config));
    // The first pass loads its tiles.
    await answerAll(actor, calls);
    const before = process.cpuUsage();
    const failed = await answerAll(actor, calls);
    const {user, system} = process.cpuUsage(before);
    const rate = ((1e6 * calls.length) / (user + system)).toFixed(1);
    console.log(`matching-distances valhalla_${algorithm} calls_a_cpu_second ${rate} failed ${failed}`);
  }
}

main(process.argv.slice(2));

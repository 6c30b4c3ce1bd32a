// Prints what osrm-text-instructions says for each step of the OSRM leg on its input.
import {readFileSync} from 'node:fs';
import {createRequire} from 'node:module';

const instructions = createRequire(import.meta.url)('osrm-text-instructions')('v5');
for (const step of JSON.parse(readFileSync(0, 'utf8')).steps) console.log(instructions.compile('en', step));

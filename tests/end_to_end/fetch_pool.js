// Calls through Node's own fetch, many at once and with no floor, until its input ends. Then prints what it saw.
// usage: node fetch_pool.js URL REQUESTS_JSON
const [url, requestsJson] = process.argv.slice(2);
const requests = JSON.parse(requestsJson).map((request) => JSON.stringify(request));
const seen = {answers: 0, failures: 0, snapshots: 0, wentBack: 0};
let newest = 0n;
let running = true;
process.stdin.on('end', () => (running = false)).resume();

async function call(body) {
  const before = newest;
  const headers = {'Content-Type': 'application/json'};
  const response = await fetch(`${url}/kestrel.v1.Kestrel/Matrix`, {method: 'POST', headers, body});
  const text = await response.text();
  if (!response.ok) return ++seen.failures;
  const id = BigInt(JSON.parse(text).snapshot.id);
  if (id < before) ++seen.wentBack;
  if (id > newest) {
    newest = id;
    ++seen.snapshots;
  }
  return ++seen.answers;
}

async function keepCalling(turn) {
  for (; running; ++turn) {
    await call(requests[turn % requests.length]).catch(() => ++seen.failures);
    await new Promise((resolve) => setTimeout(resolve, 10));
  }
}

await Promise.all(Array.from({length: 16}, (_, turn) => keepCalling(turn)));
console.log(JSON.stringify(seen));

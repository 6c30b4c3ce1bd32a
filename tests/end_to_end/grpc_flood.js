// Keeps calls in flight with Node.js's stock gRPC client until it reads a line, and prints a line once they have ended.
// When its input ends it makes one more call, and prints the status codes that it has seen, and the last call's.
// usage: node grpc_flood.js ADDRESS PATH REQUEST_IN_HEX
import grpc from '@grpc/grpc-js';

const [address, path, hex] = process.argv.slice(2);
const client = new grpc.Client(address, grpc.credentials.createInsecure());
const same = (bytes) => bytes;
const call = (ms) => new Promise((resolve) => {
  const done = (error) => resolve(grpc.status[error?.code ?? grpc.status.OK]);
  client.makeUnaryRequest(path, same, same, Buffer.from(hex, 'hex'), {deadline: Date.now() + ms}, done);
});

let isOver = false;
process.stdin.on('data', () => isOver = true);
const inputEnd = new Promise((resolve) => process.stdin.on('end', resolve));
const codes = new Set();
await Promise.all(Array.from({length: 50}, async () => {
  while (!isOver) codes.add(await call(300));
}));
console.log('resting');
await inputEnd;
console.log(JSON.stringify([[...codes], await call(60000)]));
process.exit(0);

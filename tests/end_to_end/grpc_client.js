// Calls a node with Node.js's stock gRPC client, and with Connect's over HTTP/2, and prints what they make of one
// trip. usage: node grpc_client.js URL PROTO_FILE GENERATED_MODULE TRIP_JSON
import {createClient} from '@connectrpc/connect';
import {createConnectTransport} from '@connectrpc/connect-node';
import grpc from '@grpc/grpc-js';
import loader from '@grpc/proto-loader';

const [url, proto, generated, tripJson] = process.argv.slice(2);
const trip = JSON.parse(tripJson);
const matrix = {sources: [trip[0]], targets: [trip[1]]};

async function stock(options) {
  const {Kestrel} = grpc.loadPackageDefinition(loader.loadSync(proto)).kestrel.v1;
  const client = new Kestrel(new URL(url).host, grpc.credentials.createInsecure(), options);
  const call = (method, request) => new Promise((resolve) => {
    client[method](request, {deadline: Date.now() + 60000}, (error, reply) => resolve(error ?? reply));
  });
  const replies = await Promise.all(Array.from({length: 200}, () => call('Matrix', matrix)));
  const refusal = await call('Route', {points: [trip[0], {lon: 0, lat: 0}]});
  client.close();
  return {durationsMs: [...new Set(replies.map((reply) => reply.durationsMs[0]))], errorCode: refusal.code};
}

async function connect() {
  const {Kestrel} = await import(generated);
  const client = createClient(Kestrel, createConnectTransport({baseUrl: url, httpVersion: '2'}));
  const refusal = await client.route({points: [trip[0], {lon: 0, lat: 0}]}).catch((error) => error);
  return {durationsMs: (await client.matrix(matrix)).durationsMs, errorCode: refusal.code};
}

const gzip = {'grpc.default_compression_algorithm': grpc.compressionAlgorithms.gzip};
console.log(JSON.stringify([await stock({}), await stock(gzip), await connect()]));
process.exit(0);

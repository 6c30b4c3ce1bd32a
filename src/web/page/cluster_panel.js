// The cluster's status, as `kestrel status` has it.
import {bar, byId, element, show} from './dom.js';
import {pointFeature, toLonLat} from './geo.js';
import * as units from './units.js';

const MOST_LINKS = 3;

/** @param {Replies['Status']} status */
export function showStatus(status) {
  const alive = status.nodes.filter((node) => node.alive).length;
  // Matching is too quick for a burst to show as unmatched probes. Each ingest node has a copy of those that wait.
  const waiting = Math.max(0, ...status.nodes.map(({report}) => Number(report?.backlogBytes ?? 0)));
  // A phone shows only this line.
  const news = status.problems?.length ? 'with a problem' : `${units.bytes(waiting)} of probes await a snapshot`;
  show('cluster-summary', `${alive} of ${status.nodes.length} up, ${news}`);
  byId('cluster-summary').className = status.problems?.length ? 'warning' : 'faint';
  byId('nodes').replaceChildren(...status.nodes.map((node) => nodeRow(node, status)));
  showProblems(status.problems ?? []);
}

/**
 * Keeps only the nodes' names, as old figures must not pass for live ones.
 * @param {string} reason
 * @param {NodeStatus[]} nodes As they last were.
 */
export function showNoStatus(reason, nodes) {
  show('cluster-summary', 'unknown');
  byId('nodes').replaceChildren(...nodes.map(({node}) => element('tr', 'faint', ...cells([node.name, 'unknown']))));
  showProblems([`No status: ${reason}`]);
}

/**
 * Names the page's node, and links to the same view on others.
 * @param {string} url
 * @param {NodeStatus[]} nodes As they last were.
 */
export function showLoss(url, nodes) {
  if (!byId('lost').hidden) return;
  const name = nodes.find(({node}) => node.url === url)?.node.name ?? url;
  // A browser with no network still reaches a node on its own machine, so being offline may not be the cause.
  const whose = navigator.onLine ? 'This page’s' : 'This browser is offline, or this page’s';
  show('lost', `${whose} node, ${name}, is lost. What you see is no longer live.`);
  nodes.filter(({node, alive}) => alive && node.url !== url && /^https?:/.test(node.url))
    .sort((a, b) => Number(b.node.role === 'QUERY') - Number(a.node.role === 'QUERY'))
    .slice(0, MOST_LINKS)
    .forEach(({node}, index) => {
      const link = element('a', '', node.name);
      const aim = () => link.setAttribute('href', `${node.url}/${location.search}${location.hash}`);
      aim();
      // The map may have been moved since.
      link.onclick = aim;
      byId('lost').append(index === 0 ? ' Go on with ' : ' or ', link);
    });
}

/**
 * @param {Replies['Status']} status
 * @param {Place[]} places
 */
export function regionLabels(status, places) {
  return status.regions.slice(0, places.length).map(({segments = 0, replicas = []}, region) => {
    const detail = `${units.count(segments)} segments\n${replicas.join(', ')}`;
    return pointFeature(toLonLat(places[region]), {label: `Region ${region}`, detail});
  });
}

/** @param {(Node | string)[]} contents */
function cells(contents) {
  return contents.map((content) => element('td', '', content));
}

/** @param {string[]} problems */
function showProblems(problems) {
  byId('problems').replaceChildren(...problems.map((problem) => element('li', '', problem)));
}

/**
 * @param {NodeStatus} nodeStatus
 * @param {Replies['Status']} status
 */
function nodeRow({node, alive, load = 0, regions, report = {}}, status) {
  if (!alive) return element('tr', 'worse', ...cells([node.name, 'down', '', '', '', '']));

  const owned = status.regions.filter((region) => region.owner === node.name);
  const probes = owned.reduce((sum, region) => sum + Number(region.backlog ?? 0), 0);
  const bytes = report.backlogBytes ? units.bytes(Number(report.backlogBytes)) : '–';
  const gauge = element('span', 'load', element('div', 'track', bar(load)), `${Math.round(100 * load)}%`);
  const row = element('tr', report.problem || node.draining ? 'warning' : '', ...cells([
    node.name,
    node.role === 'INGEST' ? '–' : gauge,
    (report.cores ?? 0).toFixed(2),
    String(regions ?? '–'),
    report.snapshotAgeMs ? units.age(Number(report.snapshotAgeMs)) : '–',
    owned.length > 0 ? `${units.count(probes)} probes` : bytes,
  ]));
  row.title = report.problem ?? (node.draining ? 'draining' : '');
  return row;
}

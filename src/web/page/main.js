import {keepInAddress, keptInAddress} from './address.js';
import {call, NodeLost, pause} from './api.js';
import {areaTool} from './area_tool.js';
import {regionLabels, showLoss, showNoStatus, showStatus} from './cluster_panel.js';
import {demoTools} from './demo_tools.js';
import {byId, isPhone, messageOf, onChoice, show} from './dom.js';
import {isPanned, MapView} from './map_view.js';
import {matchTool} from './match_tool.js';
import {onMetricChange, useProfile} from './metric.js';
import {Question} from './question.js';
import {routeTool} from './route_tool.js';

const POLL_MS = 1000;
// If snapshots stop, the answer on show may still become degraded.
const LONGEST_WITHOUT_REFRESH_MS = 10_000;

/**
 * @param {MapView} view
 * @param {Record<string, Tool>} tools
 */
function offerTools(view, tools) {
  let tool = tools.match;
  const kept = ['chosen', 'tool'].flatMap(keptInAddress).find((name) => Object.hasOwn(tools, name));
  if (kept) /** @type {HTMLElement} */ (byId('tools').querySelector(`[value=${kept}]`)).click();
  onChoice('tools', (name) => {
    tool = tools[name];
    keepInAddress('chosen', [name]);
    show('hint', tool.hint);
  });
  view.onClick(async (place) => {
    show('notice', '');
    try {
      await tool.click(place);
    } catch (problem) {
      show('notice', messageOf(problem));
    }
    // A notice makes a phone's panel grow over the map.
    if (isPhone() && !byId('notice').hidden) view.reveal();
  });
  byId('notice').onclick = () => show('notice', '');
}

/**
 * Repeats the clicks that the address holds. The map moves only if this screen hides what the link's sender could see.
 * @param {Question} question
 * @param {Record<string, Tool>} tools Only those that ask, so that a link can never give an order.
 */
async function askAsInAddress(question, tools) {
  const [name] = keptInAddress('tool');
  const clicks = keptInAddress('at').map((text) => text.split(',').map(Number));
  const isPlace = (/** @type {number[]} */ at) => at.length === 2 && Math.abs(at[0]) <= 180 && Math.abs(at[1]) <= 90;
  if (!Object.hasOwn(tools, name) || clicks.length > 2 || !clicks.every(isPlace)) return;
  question.holdsMapStill = isPanned();
  for (const [lon, lat] of clicks) await tools[name].click([lon, lat]);
  question.holdsMapStill = false;
}

/**
 * Polls for as long as the page is in sight, and refreshes under each new snapshot.
 * @param {string} nodeUrl
 * @param {(status: Replies['Status']) => void} refresh
 */
async function followCluster(nodeUrl, refresh) {
  /** @type {NodeStatus[]} */
  let nodes = [];
  let last = {snapshot: '', at: -Infinity};
  for (; ; await pause(POLL_MS)) {
    if (document.hidden) continue;
    try {
      const status = await call('Status');
      nodes = status.nodes;
      show('lost', '');
      showStatus(status);
      const now = {snapshot: status.servableSnapshot ?? '', at: performance.now()};
      if (now.snapshot === last.snapshot && now.at - last.at < LONGEST_WITHOUT_REFRESH_MS) continue;
      last = now;
      refresh(status);
    } catch (problem) {
      if (problem instanceof NodeLost) showLoss(nodeUrl, nodes);
      else show('lost', '');
      showNoStatus(messageOf(problem), nodes);
    }
  }
}

/**
 * The address keeps the view through a reload. The node may switch a moment after the status says so.
 * @param {string} drawn
 */
async function reloadOnceMapChanges(drawn) {
  const overview = await call('Overview').catch(() => undefined);
  if (overview && overview.map !== drawn) location.reload();
}

async function start() {
  show('hint', 'Reading the map…');
  // On a phone the open panel would leave no room for the map.
  byId('cluster').toggleAttribute('open', !isPhone());
  const overview = await call('Overview');
  useProfile(overview.profile);
  const view = new MapView(overview);
  await view.ready;
  const question = new Question(view);
  onMetricChange(() => question.askAnew());
  const tools = {match: matchTool(view, question), route: routeTool(view, question), area: areaTool(view, question)};
  offerTools(view, overview.demo ? {...tools, ...demoTools(view)} : tools);
  askAsInAddress(question, tools);
  followCluster(overview.nodeUrl, (status) => {
    if (status.map !== overview.map) reloadOnceMapChanges(overview.map);
    view.draw('regions', regionLabels(status, overview.regions));
    view.refreshSpeeds();
    question.refresh();
  });
  return view;
}

/** For the browser's console, and for tests. */
export const view = await start().catch((problem) => show('hint', `The map cannot start: ${messageOf(problem)}`));

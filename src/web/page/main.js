// Asks for the cluster's state every two seconds, and hands it to each panel. Old news is never shown as new.
import { ask, recall, remember, repeat, useToken } from './api.js';
import { byId, choice, fill } from './dom.js';
import { clock, duration } from './format.js';
import { showJobs } from './jobs.js';
import { showNames } from './names.js';
import { showPlots } from './plots.js';
import { showPool } from './pool.js';
import { refreshTip } from './tip.js';

const SPANS = { '5 min': 300, '1 hour': 3600, '1 day': 86400 };
// In seconds. It allows for the time that a sample waits for a silent server.
const OLDEST_SAMPLE = 7;
const NO_ANSWER = 'wick web does not answer';
let span;
let hasTriedToken = false;

function showHealth(kind, text) {
  const health = byId('health');
  fill(health, text);
  Object.assign(health, { className: kind, title: text });
  document.title = kind ? `(!) ${text} · Wick` : 'Wick';
}

function chooseSpan(seconds) {
  span = seconds;
  remember('span', seconds);
  look();
}

function show(state) {
  const wasHidden = byId('board').hidden;
  byId('board').hidden = false;
  byId('sign-in').hidden = true;
  if (wasHidden) showNames();
  showHealth(state.troubles.length ? 'troubled' : '', state.troubles.join('  ·  ') || 'All is well');
  fill(byId('clock'), clock(state.time));
  fill(byId('spans'), ...Object.entries(SPANS).map(
    ([label, seconds]) => choice(seconds === span, () => chooseSpan(seconds), label)));
  showPlots(state, span);
  showPool(state);
  byId('job-user').hidden = !state.jobs.some((job) => 'user' in job);
  showJobs(state);
  refreshTip();
}

function showFailure(error) {
  const needsToken = error.status === 401;
  byId('sign-in').hidden = !needsToken;
  if (needsToken || error.status === 403) byId('board').hidden = true;
  byId('token-refused').hidden = !hasTriedToken && !sessionStorage.getItem('token');
  showHealth('lost', needsToken ? 'No valid token' : error.status ? error.message : NO_ANSWER);
}

const look = repeat(byId('board'), 2000, async (signal) => {
  const state = await ask('state', { span }, signal);
  show(state);
  if (state.age > OLDEST_SAMPLE) {
    throw Object.assign(new Error(`No news of the cluster for ${duration(state.age)}`), { status: 503 });
  }
}, showFailure, () => showHealth('lost', NO_ANSWER));

function tryToken(text) {
  useToken(text);
  hasTriedToken = true;
  byId('token-refused').hidden = true;
}

function start() {
  span = Number(recall('span')) || 300;
  if (recall('token')) tryToken(recall('token'));
  look();
}

byId('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  tryToken(byId('token').value);
  event.target.reset();
  look();
});
addEventListener('hashchange', start);
start();

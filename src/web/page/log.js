// The end of one attempt's output, which follows what is written unless the reader has scrolled up.
import { ask, repeat } from './api.js';
import { byId, choice, fill, make } from './dom.js';
import { duration } from './format.js';

const STREAMS = { out: 'standard output', err: 'standard error' };
let source = null;
let chosenAttempt = 0;
let last = null;

function chooseAttempt(number) {
  [chosenAttempt, last] = [number, null];
  fill(byId('log-note'));
  fill(byId('log'), make('span', 'stream', 'Loading…'));
  look();
}

function textOf(log) {
  const written = Object.keys(STREAMS).filter((name) => log[name]?.text);
  if (written.length === 0) {
    const why = log.unreadable ?? (log.shown ? 'No output.' : 'It has not started.');
    return [make('span', 'stream', why)];
  }
  return written.flatMap((name) => [
    make('span', 'stream', log[name].from ? `The end of ${STREAMS[name]}; wick logs has all of it` : STREAMS[name]),
    log[name].text,
  ]);
}

function draw(log, fresh) {
  const attempt = log.attempts.find((each) => each.number === log.shown);
  const outcome = attempt?.ending ? `${attempt.ending}, after ${duration(attempt.ended - attempt.placed)}` : 'running';
  fill(byId('log-note'), attempt ? `on ${attempt.node} · ${outcome}` : '');
  const numbers = log.attempts.length > 1 ? log.attempts.map((each) => each.number) : [];
  fill(byId('attempts'), ...numbers.map(
    (number) => choice(number === log.shown, () => chooseAttempt(number), `Attempt ${number}`)));

  const box = byId('log');
  const atEnd = fresh || box.scrollHeight - box.scrollTop - box.clientHeight < 24;
  fill(box, ...textOf(log));
  if (atEnd) box.scrollTop = box.scrollHeight;
}

const look = repeat(byId('log'), 1000, async (signal) => {
  if (!source) return;
  const running = last?.out && !last.attempts.find((each) => each.number === last.shown).ending;
  const place = running ? { attempt: last.shown, out: last.out.from, err: last.err.from } : { attempt: chosenAttempt };
  const log = await ask('log', { ...source, ...place }, signal);
  draw(log, !last);
  last = log;
}, (error) => {
  fill(byId('log-note'), error.message);
  if (!last) fill(byId('log'));
});

export function clearLog() {
  source = null;
  for (const id of ['log-title', 'log-note', 'attempts', 'log']) fill(byId(id));
  look();
}

export function showLog(id, task, title) {
  fill(byId('log-title'), title);
  if (source?.id === id && source.task === task) return;
  source = { id, task };
  fill(byId('attempts'));
  chooseAttempt(0);
}

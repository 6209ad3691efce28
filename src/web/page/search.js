// Searching all jobs by name, user and state. The server goes through a few thousand for each question.
import { ask, repeat } from './api.js';
import { byId } from './dom.js';

const PAGE = 100;
const FIELDS = { name: 'job-words', user: 'job-user', state: 'job-state' };

// `found` is null while nothing is being searched for.
export const search = { found: null, whyEmpty: '' };
let changed = () => {};
let before = 0;
let wanted = PAGE;
let questions = 0;
let finished = true;

export function onSearch(action) {
  changed = action;
}

const fields = () => Object.fromEntries(Object.entries(FIELDS).map(([key, id]) => [key, byId(id).value.trim()]));

// A search that one question answers is kept up to date. A longer one is not repeated, to spare the run service.
const look = repeat(3000, async (signal) => {
  if (!search.found || (finished && questions > 1)) return;
  const filter = fields();
  if (filter.state === 'any') filter.state = '';
  let found = finished ? [] : search.found;
  if (finished) [before, questions] = [0, 0];
  do {
    const page = await ask('jobs', { ...filter, before }, signal);
    [found, before, questions] = [[...found, ...page.jobs], page.next, questions + 1];
    finished = before === 0 || found.length >= wanted;
    Object.assign(search, { found, whyEmpty: finished ? 'No job matches.' : 'Searching…' });
    byId('more-jobs').hidden = !finished || before === 0;
    changed();
  } while (!finished);
}, (error) => {
  search.whyEmpty = error.message;
  changed();
});

function start() {
  const searching = Object.values(fields()).some(Boolean);
  Object.assign(search, { found: searching ? [] : null, whyEmpty: 'Searching…' });
  [before, wanted, questions, finished] = [0, PAGE, 0, false];
  byId('more-jobs').hidden = true;
  byId('job-list').scrollTop = 0;
  changed();
  look();
}

byId('job-search').addEventListener('input', start);
byId('more-jobs').addEventListener('click', () => {
  [wanted, finished] = [search.found.length + PAGE, false];
  look();
});

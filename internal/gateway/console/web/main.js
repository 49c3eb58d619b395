// Routing, search and the poll.

const pollMs = 1000;

const routes = [
  [/^#tx\/(0x[0-9a-f]{64})$/i, transactionPage],
  [/^#address\/(0x[0-9a-f]{40})$/i, addressPage],
  [/^#block\/(\d+)$/, blockPage],
  [/^#position\/(\d+)$/, positionPage],
  [/^#group\/(\d+)$/, groupPage],
];

async function route({quietly} = {}) {
  const place = location.hash;
  $('overview').hidden = place.length > 1;
  $('lookup').hidden = place.length <= 1;
  if ($('lookup').hidden) return;
  if (!quietly) $('lookup').replaceChildren(note('Loading…'));
  let sections;
  try {
    const [pattern, page] = routes.find(([pattern]) => pattern.test(place)) ?? [];
    if (!page) throw new Error('Search for a transaction’s hash, an address, a block’s number or hash, or “position” and a number.');
    sections = await page(place.match(pattern)[1]);
  } catch (error) {
    sections = [el('section', {}, heading('Not found'), note(explain(error)))];
  }
  if (location.hash === place) $('lookup').replaceChildren(el('div.grid', {}, sections));
}

function placeOf(query) {
  const [, kind = 'block', digits] = query.toLowerCase().match(/^(block|position)?(\d{1,15}|0x[0-9a-f]{1,12})$/) ?? [];
  if (digits) return `#${kind}/${Number(digits)}`;
  return query && `#${query.length > 42 ? 'tx' : 'address'}/${query}`;
}

function search(event) {
  event.preventDefault();
  const place = placeOf($('query').value.replace(/[\s,]/g, ''));
  if (location.hash === place) route();
  location.hash = place;
}

// poll asks nothing while the tab is hidden: then nobody looks.
async function poll() {
  const started = Date.now();
  try {
    if (!document.hidden) {
      showReport(await request('console/health'));
      if (location.hash.startsWith('#group/')) await route({quietly: true});
    }
  } catch (error) {
    showProblems([{severe: true, text: `This gateway does not answer, so what follows is out of date (${error.message})`}]);
  }
  setTimeout(poll, Math.max(0, started + pollMs - Date.now()));
}

$('search').addEventListener('submit', search);
addEventListener('hashchange', () => {
  shades.clear();
  route();
});
route();
poll();

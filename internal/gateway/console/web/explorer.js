// The page of a block, and the lists of an address's transactions and token transfers.

const pageRows = 25;
const mostTransfers = 300; // of one page: a single transaction may have thousands
const mostSymbolLetters = 16;

const blockLink = (n, text = number(Number(n))) => link('block', String(Number(n)), text);
const timeOf = seconds => new Date(1000 * Number(seconds)).toISOString().replace('T', ' ').replace('.000Z', ' UTC');

// pagedTable shows the rows of load(cursor), which returns them with the cursor of the older rows, or null.
function pagedTable(id, title, columns, load) {
  const body = el('tbody'), foot = el('div.row');
  async function more(cursor) {
    foot.replaceChildren(dim('Loading…'));
    const button = el('button', {}, 'Older');
    try {
      const {rows, next} = await load(cursor);
      body.append(...rows.map(cells => el('tr', {}, cells.map(cell => el('td', {}, cell)))));
      foot.replaceChildren(next === null ? dim(body.rows.length ? 'That is all.' : 'There are none.') : button);
      cursor = next;
    } catch (error) {
      button.textContent = 'Try again';
      foot.replaceChildren(button, note(explain(error)));
    }
    button.addEventListener('click', () => more(cursor));
  }
  more(null);
  return el('section.list', {id}, el('h2', {}, title), el('table', {}, el('thead', {}, el('tr', {}, columns.map(name => el('th', {}, name)))), body), foot);
}

const transactionColumns = ['Hash', 'Block', 'Time', 'From', 'To', 'Method', 'Value', ''];

async function transactionRows(transactions, receipts) {
  const methods = await request('console/methods');
  return transactions.map((tx, i) => {
    const selector = tx.input.length < 10 ? '' : tx.input.slice(0, 10);
    return [
      link('tx', tx.hash), blockLink(tx.blockNumber), dim(timeOf(tx.blockTimestamp)),
      link('address', tx.from), link('address', tx.to ?? receipts[i].contractAddress),
      tx.to ? methods[selector]?.split('(')[0] ?? selector : dim('creation'),
      BigInt(tx.value) > 0n && ether(tx.value), pill(Number(receipts[i].status) ? 'committed' : 'reverted'),
    ];
  });
}

async function blockPage(name) {
  const n = Number(name), {block} = await rpc('ots_getBlockDetails', n) ?? {};
  if (!block) throw new Error(`There is no block ${number(n)} yet.`);
  return [
    el('section', {}, heading(`Block ${number(n)}`, n > 0 && blockLink(n - 1, 'earlier'), blockLink(n + 1, 'later')),
      facts({
        'Hash': el('span.mono', {}, block.hash),
        'Time': timeOf(block.timestamp),
        'Transactions': [number(block.transactionCount), n > 0 && dim(' with the system’s')],
        'Gas': number(Number(block.totalGasUsed)),
      })),
    pagedTable('transactions', 'Transactions', transactionColumns, async cursor => {
      const page = cursor ?? 0, {fullblock, receipts} = await rpc('ots_getBlockTransactions', n, page, pageRows);
      const rows = await transactionRows(fullblock.transactions, receipts);
      return {rows: rows.reverse(), next: (page + 1) * pageRows < block.transactionCount ? page + 1 : null};
    }),
  ];
}

const transactionsOf = address => pagedTable('transactions', ['Transactions', el('span', {}, 'that it sent, or that called, paid or looked at it')], transactionColumns, async before => {
  const {txs, receipts, next} = await rpc('weft_getTransactionsByAddress', address, before);
  return {rows: await transactionRows(txs, receipts), next};
});

// tokenFacts asks a token about itself. It may say anything, so its symbol keeps only visible letters, and stands beside its address.
async function tokenFacts(token) {
  const ask = data => rpc('eth_call', {to: token, data, gas: '0x20000'}, 'latest').then(hex => hex.slice(2), () => '');
  const [symbol, decimals] = await Promise.all([ask('0x95d89b41'), ask('0x313ce567')]);
  const digits = symbol.length === 64 ? symbol : symbol.slice(128, 256); // a bytes32, or a string after its offset and length
  const text = new TextDecoder().decode(Uint8Array.from(digits.match(/../g) ?? [], pair => parseInt(pair, 16)));
  return {
    symbol: [...text.replace(/[\p{C}\p{M}\p{Zl}\p{Zp}]/gu, '')].slice(0, mostSymbolLetters).join(''),
    decimals: /^0{62}[0-4][0-9a-f]$/.test(decimals) ? parseInt(decimals, 16) : 0,
  };
}

const transferTopic = '0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef';

function amountOf({topics, data}, decimals) {
  const word = i => BigInt(`0x${data.slice(2 + 64 * i, 66 + 64 * i)}`);
  if (topics[0] !== transferTopic) return data.length === 130 ? `${units(word(1), 0)} of #${word(0)}` : dim('several'); // ERC-1155
  if (topics.length === 4) return `#${BigInt(topics[3])}`; // ERC-721
  return data.length === 66 ? units(word(0), decimals) : dim('unknown');
}

function transfersOf(address) {
  const tokens = new Map();
  return pagedTable('transfers', ['Token transfers', el('span', {}, 'as each token reports them')], ['Hash', 'Block', 'Time', 'From', 'To', 'Amount', 'Token'], async before => {
    const {logs, next} = await rpc('weft_getTokenTransfers', address, before);
    const rows = logs.slice(0, mostTransfers).map(log => {
      if (!tokens.has(log.address)) tokens.set(log.address, tokenFacts(log.address));
      const token = tokens.get(log.address), parties = log.topics[0] === transferTopic ? log.topics.slice(1, 3) : log.topics.slice(2);
      return [
        link('tx', log.transactionHash), blockLink(log.blockNumber), dim(timeOf(log.blockTimestamp)), ...parties.map(topic => wordAs('address', topic)),
        later(token.then(({decimals}) => amountOf(log, decimals))), row(link('address', log.address), later(token.then(({symbol}) => el('bdi', {}, symbol)))),
      ];
    });
    if (logs.length > mostTransfers) rows.push([dim(`and ${number(logs.length - mostTransfers)} more`)]);
    return {rows, next};
  });
}

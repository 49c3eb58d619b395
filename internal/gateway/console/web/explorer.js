// The pages of blocks, and the lists of an address's transactions and token transfers.

const pageRows = 25;
const mostRestoredPages = 40;
const mostTransfers = 300; // of one page: a single transaction may have thousands
const mostSymbolLetters = 16;

const blockLink = (n, text = number(Number(n))) => link('block', String(Number(n)), text);
const timeOf = seconds => new Date(1000 * Number(seconds)).toISOString().replace('T', ' ').replace('.000Z', ' UTC');

// pagedTable shows the rows of load(cursor), which returns them with the cursor of the older rows, or null.
// The URL says how many pages each table has, so that going back or reloading shows as many.
function pagedTable(id, title, columns, load) {
  const body = el('tbody'), foot = el('div.row');
  const wanted = Math.min(Number(pageCounts().get(id)) || 1, mostRestoredPages);
  let pages = 0;
  async function more(cursor) {
    foot.replaceChildren(dim('Loading…'));
    const button = el('button', {}, 'Older');
    try {
      const {rows, next} = await load(cursor);
      body.append(...rows.map(cells => el('tr', {}, cells.map((cell, i) => el('td', {'data-name': columns[i]}, cell)))));
      if (++pages < wanted && next !== null) return more(next);
      if (pages > 1 && body.isConnected) keepPageCount(id, pages);
      foot.replaceChildren(next === null ? dim(body.rows.length ? 'That is all.' : 'There are none.') : button);
      cursor = next;
    } catch (error) {
      button.textContent = 'Try again';
      foot.replaceChildren(button, couldNotLoad(error));
    }
    button.addEventListener('click', () => more(cursor));
  }
  more(null);
  return el('section.list', {id}, el('h2', {}, title), el('table', {}, el('thead', {}, el('tr', {}, columns.map(name => el('th', {}, name)))), body), foot);
}

const pageCounts = () => new URLSearchParams(location.hash.split('?')[1]);

function keepPageCount(id, pages) {
  const counts = pageCounts();
  counts.set(id, pages);
  history.replaceState(null, '', `${location.hash.split('?')[0]}?${counts}`);
}

const transactionColumns = ['Hash', 'Block', 'Time', 'From', 'To', 'Method', 'Value', ''];

function methodOf(tx, methods) {
  const selector = tx.input.length < 10 ? '' : tx.input.slice(0, 10);
  return tx.to ? methods[selector]?.split('(')[0] ?? selector : dim('creation');
}

async function transactionRows(transactions, receipts) {
  const methods = await knownNames('methods');
  return transactions.map((tx, i) => {
    const isCommitted = Number(receipts[i].status) === 1;
    return [
      link('tx', tx.hash), blockLink(tx.blockNumber), dim(timeOf(tx.blockTimestamp)),
      link('address', tx.from), tx.to || isCommitted ? link('address', tx.to ?? receipts[i].contractAddress) : dim('no contract'),
      methodOf(tx, methods),
      BigInt(tx.value) > 0n && ether(tx.value), outcomePill(receipts[i]),
    ];
  });
}

// blocksPage ends at the network's own first block, which is not block 0 if it was imported.
const blocksPage = () => [pagedTable('blocks', ['Blocks', el('span', {}, 'with the system’s transactions')], ['Block', 'Time', 'Transactions', 'Gas', 'Hash'], async cursor => {
  const newest = cursor ?? Number(await rpc('eth_blockNumber')), first = Number((await rpc('eth_getHeaderByNumber', 'earliest')).number);
  const found = await Promise.all(Array.from({length: Math.min(pageRows, newest - first + 1)}, (_, i) => rpc('ots_getBlockDetails', newest - i)));
  const rows = found.map(({block}) =>
    [blockLink(block.number), dim(timeOf(block.timestamp)), number(block.transactionCount), number(Number(block.totalGasUsed)), el('span.mono', {}, short(block.hash))]);
  return {rows, next: newest - pageRows >= first ? newest - pageRows : null};
})];

async function blockPage(name) {
  const n = Number(name), {block} = await rpc('ots_getBlockDetails', n) ?? {};
  if (!block) throw new NotFound(`There is no block ${number(n)} yet.`);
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

// tokenFacts asks a token about itself. It may say anything, so its symbol keeps only visible letters, and stands beside its address.
// decimals is null for a token that has none. Only its own revert or answer shows that: any other failure is thrown.
async function tokenFacts(token) {
  const codeReverted = 3;
  const ask = data => rpc('eth_call', {to: token, data, gas: '0x20000'}, 'latest').then(hex => hex.slice(2), error => error.code === codeReverted ? '' : Promise.reject(error));
  const [symbol, decimals] = await Promise.all([ask('0x95d89b41'), ask('0x313ce567')]);
  const digits = symbol.length === 64 ? symbol : symbol.slice(128, 256); // a bytes32, or a string after its offset and length
  const text = new TextDecoder().decode(Uint8Array.from(digits.match(/../g) ?? [], pair => parseInt(pair, 16)));
  return {
    symbol: [...text.replace(/[\p{C}\p{M}\p{Zl}\p{Zp}]/gu, '')].slice(0, mostSymbolLetters).join(''),
    decimals: /^0{62}[0-4][0-9a-f]$/.test(decimals) ? parseInt(decimals, 16) : null,
  };
}

const transferTopic = '0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef';
const multiTransferTopics = ['0xc3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62', '0x4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb']; // ERC-1155
const isTransfer = ({topics}) => topics[0] === transferTopic ? topics.length >= 3 : topics.length === 4 && multiTransferTopics.includes(topics[0]);

function amountOf({address, topics, data}, factsOf) {
  const word = i => BigInt(`0x${data.slice(2 + 64 * i, 66 + 64 * i)}`);
  if (topics[0] !== transferTopic) return data.length === 130 ? `${units(word(1), 0)} of #${word(0)}` : dim('several'); // ERC-1155
  if (topics.length === 4) return `#${BigInt(topics[3])}`; // ERC-721
  if (data.length !== 66) return dim('unknown');
  const inBaseUnits = () => [units(word(0), 0), dim(' base units')];
  return later(
    () => factsOf(address).then(({decimals}) => decimals === null ? inBaseUnits() : units(word(0), decimals)),
    error => [...inBaseUnits(), el('span.unknown', {title: explain(error)}, ': its decimals can’t be read')]);
}

const transferColumns = ['Hash', 'Block', 'Time', 'From', 'To', 'Amount', 'Token'];

function transferRows(logs, factsOf) {
  const rows = logs.slice(0, mostTransfers).map(log => {
    const parties = log.topics[0] === transferTopic ? log.topics.slice(1, 3) : log.topics.slice(2);
    const symbol = later(() => factsOf(log.address).then(({symbol}) => el('bdi', {}, symbol)), () => []);
    return [
      link('tx', log.transactionHash), blockLink(log.blockNumber), dim(timeOf(log.blockTimestamp)), ...parties.map(topic => wordAs('address', topic)),
      amountOf(log, factsOf), row(link('address', log.address), symbol),
    ];
  });
  return logs.length > mostTransfers ? [...rows, [dim(`and ${number(logs.length - mostTransfers)} more`)]] : rows;
}

// listsOf returns an address's three lists. That of a token's own transfers comes from its transactions, and is hidden until it has a row.
function listsOf(address) {
  const factsOf = remembering(tokenFacts), transactions = remembering(before => rpc('weft_getTransactionsByAddress', address, before));
  return [
    pagedTable('transactions', ['Transactions', el('span', {}, 'that it sent, or that called, paid or looked at it')], transactionColumns, async before => {
      const {txs, receipts, next} = await transactions(before);
      return {rows: await transactionRows(txs, receipts), next};
    }),
    pagedTable('reported', 'Transfers of this token', transferColumns, async before => {
      const {receipts, next} = await transactions(before);
      const logs = receipts.flatMap(receipt => receipt.logs.toReversed()).filter(log => log.address === address.toLowerCase() && isTransfer(log));
      // A list without rows is hidden, so that other addresses have none. A token's must stay, or its older transfers are out of reach.
      const mayBeToken = () => factsOf(address).then(({symbol, decimals}) => symbol !== '' || decimals !== null, () => true);
      if (logs.length === 0 && next !== null && await mayBeToken()) return {rows: [[dim(`none in ${counted(receipts.length, 'transaction')}`)]], next};
      return {rows: transferRows(logs, factsOf), next};
    }),
    pagedTable('transfers', ['Tokens that it sent or received', el('span', {}, 'as each token reports them')], transferColumns, async before => {
      const {logs, next} = await rpc('weft_getTokenTransfers', address, before);
      return {rows: transferRows(logs, factsOf), next};
    }),
  ];
}

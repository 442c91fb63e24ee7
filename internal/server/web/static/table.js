// Table rendering. Strings always become text nodes, never markup.

const maxRowCount = 200;

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export const createState = (text, className) => createElement("span", { className: `state ${className}` }, text);

export const createDetailedCell = (text, details) => createElement("span", {}, text, createElement("div", { className: "muted" }, details));

// renderTable shows items in table. A column is {title, getCell(item), numeric, wrapped}.
export function renderTable(table, columns, items, emptyText) {
  const createCell = (tagName, column, content) => {
    const cell = createElement(tagName, { className: column.numeric ? "numeric" : column.wrapped ? "wrapped" : "" }, content ?? "–");
    cell.dataset.title = column.title; // On a narrow screen, each cell shows its own title.
    return cell;
  };
  const createRow = (tagName, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createCell(tagName, column, getContent(column))));
  if (!table.tHead) {
    table.createTHead().append(createRow("th", (column) => column.title));
    table.createTBody();
  }
  updateRows(table.tBodies[0], items.slice(0, maxRowCount).map((item) => createRow("td", (column) => column.getCell(item))));
  const overflowText = items.length > maxRowCount ? `Showing ${maxRowCount} of ${items.length}.` : "";
  table.createCaption().textContent = items.length === 0 ? emptyText : overflowText;
}

// updateRows replaces only the cells that changed, which preserves focus and text selection in the others.
function updateRows(body, rows) {
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((row, rowIndex) => {
    const currentCells = body.rows[rowIndex]?.cells;
    if (!currentCells) {
      body.append(row);
      return;
    }
    [...row.cells].forEach((cell, cellIndex) => {
      if (!cell.isEqualNode(currentCells[cellIndex])) currentCells[cellIndex].replaceWith(cell);
    });
  });
}

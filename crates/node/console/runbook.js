// Shows a section of the runbooks that this node was built with, so that it is at hand when nothing else is.

function element(name, ...children) {
  const node = document.createElement(name);
  node.append(...children);
  return node;
}

// Code and bold text keep their style. A link keeps only its words.
function inline(text) {
  const pieces = text.replace(/\[([^\]]*)\]\([^)]*\)/g, "$1").split(/(`[^`]*`|\*\*[^*]*\*\*)/);
  return pieces.map((piece) => {
    if (piece.startsWith("`")) return element("code", piece.slice(1, -1));
    return piece.startsWith("**") ? element("b", piece.slice(2, -2)) : piece;
  });
}

function block(text) {
  if (!text.startsWith("1. ")) return element("p", ...inline(text));
  return element("ol", ...text.split(/^\d+\. /m).slice(1).map((step) => element("li", ...inline(step))));
}

// The paragraphs and numbered lists under a heading, up to the next heading.
export async function runbook(title) {
  const response = await fetch("runbooks.md");
  const section = (await response.text()).split(/^#+ /m).find((text) => text.startsWith(`${title}\n`));
  return section.slice(title.length).trim().split("\n\n").map(block);
}

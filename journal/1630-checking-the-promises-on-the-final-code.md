# 1630: Checking the promises on the final code

The seeds were written down first: 6301 for the first pass, at e292acdf, and 6311 for the last change to the node.

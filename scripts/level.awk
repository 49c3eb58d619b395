# Turns level.sh's samples into a table, and into the SVG named by `picture`. Each figure is the mean over a role's nodes, in MiB.
BEGIN {
	split("sequencer host gateway", roles); split("#0072b2 #d55e00 #009e73", colours); split("disk memory", kinds)
	window = 300; width = 640; height = 150
}
{
	role = $2; sub(/-.*/, "", role)
	if (!($1 in seen)) { seen[$1]; seconds[++samples] = $1 }
	nodes[$1, role]++; sum[$1, role, 1] += $3 / 2^20; sum[$1, role, 2] += $4 / 2^20
}
function mean(i, r, k) { return sum[seconds[i], roles[r], k] / nodes[seconds[i], roles[r]] }
function svg(text) { print text >picture }

function table(    w, r, k, i, n, total, most) {
	printf "| Minutes |"
	for (k = 1; k <= 2; k++) for (r = 1; r <= drawn(k); r++) printf " a %s's %s |", roles[r], kinds[k]
	print "\n|---|---|---|---|---|---|"
	for (w = 0; w * window < last; w++) {
		printf "| %d to %d |", w * window / 60, (w + 1) * window / 60
		for (k = 1; k <= 2; k++) for (r = 1; r <= drawn(k); r++) {
			n = total = most = 0
			for (i = 1; i <= samples; i++) if (int(seconds[i] / window) == w) {
				n++; total += mean(i, r, k); if (mean(i, r, k) > most) most = mean(i, r, k)
			}
			printf " %.1f (%.1f) |", total / n, most
		}
		print ""
	}
}

# A gateway keeps nothing on its disk.
function drawn(k) { return k == 1 ? 2 : 3 }

function panel(k, top,    r, i, most, step, v, y, points) {
	for (r = 1; r <= drawn(k); r++) for (i = 1; i <= samples; i++) if (mean(i, r, k) > most) most = mean(i, r, k)
	for (step = 25; step * 6 < most; step *= 2);
	most = step * (int(most / step) + 1)
	svg(sprintf("<text x='60' y='%d' font-size='14'>a node's %s, MiB</text>", top - 10, kinds[k]))
	for (v = 0; v <= most; v += step) {
		y = top + height * (1 - v / most)
		svg(sprintf("<line x1='60' x2='%d' y1='%d' y2='%d' stroke='#ccc'/><text x='54' y='%d' text-anchor='end'>%d</text>", 60 + width, y, y, y + 4, v))
	}
	for (v = 0; v <= last + 30; v += window)
		svg(sprintf("<text x='%d' y='%d' text-anchor='middle'>%d min</text>", 60 + width * v / last, top + height + 16, v / 60))
	for (r = 1; r <= drawn(k); r++) {
		points = ""
		for (i = 1; i <= samples; i++) points = points sprintf("%.0f,%.1f ", 60 + width * seconds[i] / last, y = top + height * (1 - mean(i, r, k) / most))
		svg("<polyline fill='none' stroke='" colours[r] "' stroke-width='1.5' points='" points "'/>")
		svg(sprintf("<text x='%d' y='%d' fill='%s'>%s</text>", 66 + width, y + 4, colours[r], roles[r]))
	}
}

END {
	last = seconds[samples]
	table()
	svg("<svg xmlns='http://www.w3.org/2000/svg' width='780' height='420' font-family='sans-serif' font-size='12'><rect width='780' height='420' fill='#fff'/>")
	panel(1, 30); panel(2, 240)
	svg("</svg>")
}

"""Line charts as inline SVG."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from html import escape

_WIDTH, _HEIGHT = 960, 240
_LEFT, _RIGHT, _TOP, _BOTTOM = 60, 16, 34, 40
_TICK_COUNT = 6


@dataclass(frozen=True, slots=True)
class Series:
    name: str
    points: Sequence[tuple[float, float | None]]
    """The line has a gap where y is None."""


@dataclass(frozen=True, slots=True)
class Marker:
    """A labelled range of x, or a vertical line if it is empty."""

    label: str
    start: float
    end: float


@dataclass(frozen=True, slots=True)
class _Axis:
    minimum: float
    maximum: float
    start_px: float
    end_px: float

    def to_pixels(self, value: float) -> float:
        fraction = (value - self.minimum) / (self.maximum - self.minimum)
        return round(self.start_px + min(1, max(0, fraction)) * (self.end_px - self.start_px), 1)

    def list_ticks(self) -> list[float]:
        step = _choose_step(self.maximum - self.minimum)
        indices = range(math.ceil(self.minimum / step), math.floor(self.maximum / step + 1e-9) + 1)
        return [index * step for index in indices]


def render_chart(
    title: str, x_label: str, series: Sequence[Series], markers: Sequence[Marker]
) -> str:
    """Return a `<figure>` whose y axis starts at 0. Series n has the CSS class `series-n`."""
    x_values = [x for line in series for x, _ in line.points]
    x_axis = _Axis(min(x_values), max(*x_values, min(x_values) + 1), _LEFT, _WIDTH - _RIGHT)
    y_maximum = max([1, *(y for line in series for _, y in line.points if y is not None)])
    y_step = _choose_step(y_maximum)
    y_axis = _Axis(0, math.ceil(y_maximum / y_step) * y_step, _HEIGHT - _BOTTOM, _TOP)
    shapes = [
        *_render_grid(x_axis, y_axis, x_label),
        *(_render_marker(marker, index, x_axis) for index, marker in enumerate(markers)),
        *(_render_line(line, index, x_axis, y_axis) for index, line in enumerate(series)),
    ]
    legend = "".join(
        f'<span class="series-{index}">{escape(line.name)}</span>'
        for index, line in enumerate(series)
    )
    return (
        f"<figure><figcaption><b>{escape(title)}</b>{legend}</figcaption>"
        f'<svg viewBox="0 0 {_WIDTH} {_HEIGHT}" role="img" aria-label="{escape(title)}">'
        f"{''.join(shapes)}</svg></figure>"
    )


def _choose_step(span: float) -> float:
    magnitude = 10.0 ** math.floor(math.log10(span / _TICK_COUNT))
    return next(n * magnitude for n in (1, 2, 5, 10) if span / (n * magnitude) <= _TICK_COUNT)


def _render_grid(x_axis: _Axis, y_axis: _Axis, x_label: str) -> list[str]:
    shapes = [f'<text x="{_WIDTH / 2}" y="{_HEIGHT - 4}" class="x">{escape(x_label)}</text>']
    for tick in y_axis.list_ticks():
        y = y_axis.to_pixels(tick)
        shapes.append(f'<path class="grid" d="M{_LEFT} {y}H{_WIDTH - _RIGHT}"/>')
        shapes.append(f'<text x="{_LEFT - 8}" y="{y + 4}" class="y">{tick:,g}</text>')
    for tick in x_axis.list_ticks():
        x = x_axis.to_pixels(tick)
        shapes.append(f'<text x="{x}" y="{_HEIGHT - _BOTTOM + 16}" class="x">{tick:,g}</text>')
    return shapes


def _render_marker(marker: Marker, index: int, x_axis: _Axis) -> str:
    start, end = x_axis.to_pixels(marker.start), x_axis.to_pixels(marker.end)
    return (
        f'<rect class="marker" x="{start}" y="{_TOP}" width="{max(1, end - start):.1f}" '
        f'height="{_HEIGHT - _TOP - _BOTTOM}"/>'
        f'<text x="{start}" y="{_TOP - 6 - 14 * (index % 2)}">{escape(marker.label)}</text>'
    )


def _render_line(series: Series, index: int, x_axis: _Axis, y_axis: _Axis) -> str:
    segments = []
    for _, points in itertools.groupby(series.points, key=lambda point: point[1] is None):
        pixels = [
            f"{x_axis.to_pixels(x)} {y_axis.to_pixels(y)}" for x, y in points if y is not None
        ]
        if pixels:
            segments.append(f"M{'L'.join(pixels)}h0")  # `h0` makes a lone point visible.
    return f'<path class="line series-{index}" d="{"".join(segments)}"/>'

"""The learned durations of a GPU's prefills and decode steps.

Prompt sizes are the router's estimates, so the weights also absorb the bias of that estimate.
"""

import copy
import math
import operator
import statistics
from collections.abc import Callable, Sequence

from hearthline.node.config import EngineConfig
from hearthline.protocol import parameters

_MAX_RATE = 1_000_000
_MAX_SLOWDOWN = 10.0
_MIN_DURATION_S = 1e-6
_TYPICAL_ERROR = 0.1
"""The relative standard deviation of a duration, until it is learned."""
_BIAS_GAIN = 0.3
_OUTLIER_SIGMAS = 3.0
_CONFIGURED_RATE_ERROR = 0.3
_FIRST_KNOT_TOKENS = 2048
_PRIOR_DOUBLING_TOKENS = 20_000
"""The position at which a token is assumed to cost twice the first, until the curve is learned."""
_SUMMARY_TOKENS = (2000, 12_000)
"""The prompt sizes at which the line that routers receive meets the learned curve."""
_SLOWDOWN_TIMEOUT_S = 20.0
_MIN_EXPIRING_SLOWDOWN = 1.5
_MIN_BASELINE_SAMPLE_COUNT = 10
_MAX_BASELINE_DURATION_S = 0.25
"""The longest baseline for the smallest prompt or one decode step.

A slower GPU would get too few samples.
"""
_SHORT_PROMPT_TOKENS = 100
_CACHED_INDEX, _TOKEN_INDEX = 1, 3
"""The prefill features that count the cached and the new tokens."""


class DurationModel:
    """A Kalman filter for a duration that is a weighted sum of features, of which the first is 1.

    The weights drift by a common factor, as when a GPU is throttled. The variance of a sample has
    a constant part and a part in proportion to its squared duration, and both are learned.
    """

    def __init__(
        self,
        weights: list[float],
        deviations: list[float],
        noise_s: float,
        typical_features: Sequence[Sequence[float]],
    ) -> None:
        """`deviations` are the standard deviations of `weights`, beside their common factor's.

        `typical_features`, shortest duration first, are the points at which speeds are compared.
        """
        self.weights = weights
        self._min_weights = [0.0] * len(weights)
        self._prior_variances = [deviation**2 for deviation in deviations]
        self._covariance = [[0.0] * len(weights) for _ in weights]
        for index, variance in enumerate(self._prior_variances):
            self._covariance[index][index] = variance
        self._constant_variance = noise_s**2
        self._relative_variance = _TYPICAL_ERROR**2
        self._bias = 0.0
        self._noise_s = noise_s
        self._add_factor_variance(_CONFIGURED_RATE_ERROR**2)
        self._typical_features = typical_features
        self._initial_state = copy.deepcopy(
            (self._covariance, self._constant_variance, self._relative_variance)
        )
        self._baseline_weights = list(weights)
        """The fastest stable weights, or the configured ones until there are any."""
        self._baseline_s = math.inf
        self._sample_count = self._checked_sample_count = 0
        self._expires_at = math.inf
        self._summarize_curve()

    def expire_slowdown(self, now: float) -> bool:
        """Return to the baseline if no sample has confirmed a slowdown for `_SLOWDOWN_TIMEOUT_S`.

        A slow estimate repels the requests that could correct it. Return whether it was dropped.
        """
        if self._sample_count != self._checked_sample_count:
            self._checked_sample_count = self._sample_count
            self._expires_at = now + _SLOWDOWN_TIMEOUT_S
        if now < self._expires_at:
            return False
        self._expires_at = math.inf
        if not self.has_slowdown():
            return False
        self.weights, self._bias = list(self._baseline_weights), 0.0
        initial_state = copy.deepcopy(self._initial_state)
        self._covariance, self._constant_variance, self._relative_variance = initial_state
        self._sample_count = self._checked_sample_count = 0
        self._summarize_curve()
        return True

    def predict_s(self, features: Sequence[float]) -> float:
        return max(_MIN_DURATION_S, _compute_dot_product(self.weights, features))

    def predict_baseline_s(self, features: Sequence[float]) -> float:
        return max(_MIN_DURATION_S, _compute_dot_product(self._baseline_weights, features))

    def is_slow(self, features: Sequence[float], duration_s: float) -> bool:
        return duration_s >= _MIN_EXPIRING_SLOWDOWN * self.predict_baseline_s(features)

    def has_slowdown(self) -> bool:
        return any(self.is_slow(each, self.predict_s(each)) for each in self._typical_features)

    def predict_error_s(self, duration_s: float) -> float:
        """Return the standard deviation of a prediction of `duration_s`."""
        return math.sqrt(self._constant_variance + self._relative_variance * duration_s**2)

    def add_sample(self, features: Sequence[float], duration_s: float) -> None:
        predicted_s, gain = self.predict_s(features), parameters.LEARNING_RATE
        error_s = self.predict_error_s(predicted_s)
        # Limits the effect of one sample, for example one that includes a pause of the process.
        residual_s = min(duration_s - predicted_s, max(predicted_s, _OUTLIER_SIGMAS * error_s))
        # Residuals of one sign show a change of the common factor, and not of the curve's shape.
        scale_s = max(predicted_s, predicted_s + residual_s, error_s / _TYPICAL_ERROR)
        self._bias += _BIAS_GAIN * (residual_s / scale_s - self._bias)
        shift_variance = max(0.0, self._bias**2 - _TYPICAL_ERROR**2)
        self._add_factor_variance(gain**2 * self._relative_variance + shift_variance)
        self._add_weight_variances(gain**2 / 2)
        column = [_compute_dot_product(row, features) for row in self._covariance]
        variance = error_s**2 + _compute_dot_product(column, features)
        for index, value in enumerate(column):
            factor, row = value / variance, self._covariance[index]
            self.weights[index] = max(
                self._min_weights[index], self.weights[index] + factor * residual_s
            )
            row[:] = [entry - factor * other for entry, other in zip(row, column, strict=True)]
        change = gain * (min(residual_s**2 / variance, _OUTLIER_SIGMAS**2) - 1)
        constant_fraction = self._constant_variance / error_s**2
        self._constant_variance = _clamp_variance(
            self._constant_variance * (1 + change * constant_fraction), self._noise_s, ratio=20
        )
        self._relative_variance = _clamp_variance(
            self._relative_variance * (1 + change * (1 - constant_fraction)),
            _TYPICAL_ERROR,
            ratio=3,
        )
        self._sample_count += 1
        self._update_baseline()
        self._summarize_curve()

    def _summarize_curve(self) -> None:
        """Derive the values that routers receive from `weights`."""

    def _update_baseline(self) -> None:
        if self._sample_count >= _MIN_BASELINE_SAMPLE_COUNT and abs(self._bias) < _TYPICAL_ERROR:
            durations_s = [self.predict_s(features) for features in self._typical_features]
            mean_s = statistics.geometric_mean(durations_s)
            if durations_s[0] <= _MAX_BASELINE_DURATION_S and mean_s < self._baseline_s:
                self._baseline_weights, self._baseline_s = list(self.weights), mean_s

    def _add_factor_variance(self, variance: float) -> None:
        for weight, row in zip(self.weights, self._covariance, strict=True):
            scale = variance * weight
            row[:] = [entry + scale * other for entry, other in zip(row, self.weights, strict=True)]

    def _add_weight_variances(self, prior_fraction: float) -> None:
        """Let each weight move faster after large errors, which may come from wrong weights."""
        for index, prior_variance in enumerate(self._prior_variances):
            error_ratio = self._constant_variance / self._noise_s**2
            if index:
                error_ratio = self._relative_variance / _TYPICAL_ERROR**2
            row = self._covariance[index]
            if row[index] < prior_variance * max(1.0, error_ratio):
                row[index] += prior_fraction * error_ratio * prior_variance


class PrefillModel(DurationModel):
    """The time from a call to its first token on a GPU that runs no other prefill.

    It has an overhead, a cost for each restored token, a cost for the decode steps between new
    tokens, and a piecewise linear curve over their positions, with a knot at each power of two.
    """

    def __init__(self, config: EngineConfig) -> None:
        token_s, step_s = 1 / config.prefill_tokens_per_s, 1 / config.decode_tokens_per_s
        knot_count = ((config.context_tokens - 1) // _FIRST_KNOT_TOKENS).bit_length()
        self._knots = [_FIRST_KNOT_TOKENS << index for index in range(knot_count)]
        self._first_token_s = token_s
        """The cost of one of the first positions, after the last prefill that has computed some."""
        # The prior is pessimistic about deep positions, so that a new agent breaks no deadline.
        increments = [token_s * knot / _PRIOR_DOUBLING_TOKENS for knot in self._knots]
        super().__init__(
            weights=[step_s, 0.0, 0.0, token_s, *increments],
            deviations=[4 * step_s, token_s / 10, token_s / 10, token_s / 10, *increments],
            noise_s=step_s,
            typical_features=[
                self.build_features(tokens, 0, False)
                for tokens in (_SHORT_PROMPT_TOKENS, *_SUMMARY_TOKENS)
            ],
        )

    def add_sample(self, features: Sequence[float], duration_s: float) -> None:
        """Learn from a prefill. A later turn lowers the first positions' cost only to its own.

        It cannot tell that cost from those of deep positions, or from the overhead.
        """
        is_deep = features[_CACHED_INDEX] >= _FIRST_KNOT_TOKENS
        # No position costs less than the first ones, so any prefill bounds their cost.
        max_token_s = duration_s / max(1, features[_TOKEN_INDEX])
        self._first_token_s = min(self._first_token_s, max_token_s)
        self._min_weights[_TOKEN_INDEX] = self._first_token_s if is_deep else 0.0
        super().add_sample(features, duration_s)
        if not is_deep:
            self._first_token_s = self.weights[_TOKEN_INDEX]

    def build_features(
        self, prompt_tokens: int, cached_tokens: int, has_streams: bool
    ) -> list[float]:
        new_tokens = prompt_tokens - cached_tokens
        features: list[float] = [1, cached_tokens, new_tokens * has_streams, new_tokens]
        for knot in self._knots:
            if knot >= prompt_tokens:
                break  # The remaining features are 0.
            features.append(prompt_tokens - max(knot, cached_tokens))
        return features

    def _summarize_curve(self) -> None:
        self.tokens_per_s, self.slowdown = self._fit_line(self.predict_s)
        alone_s, beside_streams_s = (
            self.predict_s(self.build_features(_SUMMARY_TOKENS[0], 0, has_streams))
            for has_streams in (False, True)
        )
        self.stream_slowdown = min(beside_streams_s / alone_s - 1, _MAX_SLOWDOWN)
        self.baseline_line = (
            self._fit_line(self.predict_baseline_s) if self.has_slowdown() else None
        )

    def _fit_line(self, predict_s: Callable[[Sequence[float]], float]) -> tuple[int, float]:
        """Return the values of `GpuState.prefill_tokens_per_s` and `prefill_slowdown`."""
        short, long = _SUMMARY_TOKENS
        short_token_s = predict_s(self.build_features(short, 0, False)) / short
        long_token_s = predict_s(self.build_features(long, 0, False)) / long
        slope = max(0.0, long_token_s - short_token_s) / (long - short)
        token_s = max(short_token_s - slope * short, short_token_s / 2)
        return _convert_to_rate(token_s), min(1000 * slope / token_s, _MAX_SLOWDOWN)


class DecodeModel(DurationModel):
    """The time of one decode step, by the number of streams that share it."""

    def __init__(self, config: EngineConfig) -> None:
        step_s = 1 / config.decode_tokens_per_s
        super().__init__(
            weights=[step_s, step_s / 16],
            deviations=[step_s / 10, step_s / 32],
            noise_s=step_s / 100,
            typical_features=[(1, 0), (1, max(0, config.slots - 1))],
        )

    def predict_step_s(self, stream_count: int) -> float:
        return self.predict_s((1, stream_count - 1))

    def learn_step(self, stream_count: float, step_s: float) -> None:
        self.add_sample((1, stream_count - 1), step_s)

    def _summarize_curve(self) -> None:
        """Set the values of `GpuState.decode_tokens_per_s` and `decode_slowdown`."""
        step_s = self.predict_step_s(1)
        self.tokens_per_s = _convert_to_rate(step_s)
        self.slowdown = min(self.weights[1] / step_s, _MAX_SLOWDOWN)


def _clamp_variance(variance: float, initial_deviation: float, ratio: float) -> float:
    """Keep the standard deviation within a factor of `ratio` of `initial_deviation`."""
    return min(max(variance, (initial_deviation / ratio) ** 2), (initial_deviation * ratio) ** 2)


def _compute_dot_product(left: Sequence[float], right: Sequence[float]) -> float:
    """Return the dot product. The shorter sequence counts as padded with zeros."""
    product: float = sum(map(operator.mul, left, right))
    return product


def _convert_to_rate(token_s: float) -> int:
    return min(max(1, round(1 / token_s)), _MAX_RATE)

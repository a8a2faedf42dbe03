"""Pooled statistics equal those of scikit-learn and NumPy on the concatenated samples."""

import warnings

import numpy as np
import pytest
from sklearn import metrics as reference

from lomara import metrics


def create_sites(seed):
    """Their scores are shifted against each other, so a mean of their AUROCs is too high."""
    generator, sites = np.random.default_rng(seed), []
    for count, shift in ((300, -2), (40, 0), (900, 1.5)):
        labels = generator.integers(0, 2, count)
        sites.append((labels, 1 / (1 + np.exp(-generator.normal(labels + shift)))))
    return sites, *map(np.concatenate, zip(*sites, strict=True))


@pytest.mark.parametrize("bin_count", [5, 1000])
@pytest.mark.parametrize("seed", range(3))
def test_pooled_auroc_is_within_its_binning_error(seed, bin_count):
    sites, labels, scores = create_sites(seed)

    counts = sum(metrics.count_scores(*site, bin_count) for site in sites)

    auroc, bins = metrics.compute_auroc(counts), np.floor(scores * bin_count)
    assert auroc.value == pytest.approx(reference.roc_auc_score(labels, bins))
    assert abs(auroc.value - reference.roc_auc_score(labels, scores)) <= auroc.binning_error
    assert auroc.binning_error < 1 / bin_count
    assert reference.auc(*metrics.compute_roc_curve(counts)[:2]) == pytest.approx(auroc.value)
    pairs = (np.sign(bins[labels == 1, None] - bins[labels == 0]) + 1) / 2
    variance = sum(x.var(ddof=1) / len(x) for x in (pairs.mean(0), pairs.mean(1)))
    assert auroc.standard_error == pytest.approx(variance**0.5)


def test_auroc_of_one_class_is_not_a_number():
    assert np.isnan(metrics.compute_auroc(metrics.count_scores([1, 1], [0.0, 1.0])).value)


def test_class_metrics_equal_the_reference():
    labels, predictions = np.random.default_rng(0).integers(0, 3, (2, 200))

    confusion = metrics.count_confusion(labels, predictions, 3)

    result = metrics.compute_class_metrics(confusion)
    expected = reference.precision_recall_fscore_support(labels, predictions)[:3]
    assert (confusion == reference.confusion_matrix(labels, predictions)).all()
    assert np.allclose([result.precision, result.sensitivity, result.f1], expected)
    assert result.specificity[0] == reference.recall_score(labels != 0, predictions != 0)


def test_moments_and_histograms_omit_missing_values():
    table = np.array([[60, 1.5], [np.nan, 2.5], [71, 9], [40, np.nan], [85, 3]])

    moments = metrics.compute_moments(sum(map(metrics.sum_moments, (table[:2], table[2:]))))

    assert moments.count.tolist() == [4, 4]
    assert moments.mean == pytest.approx(np.nanmean(table, 0))
    assert moments.standard_deviation == pytest.approx(np.nanstd(table, 0, ddof=1))
    assert metrics.count_histogram(table[:, 0], [50, 60, 80]).tolist() == [1, 0, 2, 1]


@pytest.mark.parametrize(
    ("function", "arguments", "expected"),
    [
        (metrics.count_scores, ([0, 1], [-2.0, 3.0]), "apply a sigmoid"),
        (metrics.count_scores, ([0, 1], [0.5, np.nan]), "probabilities has nan"),
        (metrics.count_scores, ([1, 2], [0.1, 0.2]), "labels has 2.0"),
        (metrics.count_scores, ([0, 1], [[0.9, 0.1], [0.2, 0.8]]), "2 labels and 4 predictions"),
        (metrics.count_confusion, ([0], [0.7], 2), "predictions has 0.7"),
        (metrics.count_histogram, ([1], [3, 2]), "increasing"),
        (metrics.compute_auroc, ([1, 2, 3],), r"expected \[2, bins\]"),
    ],
)
def test_wrong_input_is_refused(function, arguments, expected):
    with pytest.raises(ValueError, match=expected):
        function(*arguments)


def test_masked_values_are_omitted_like_nan():
    values = np.ma.masked_equal([60, 70, -999, 80], -999)

    assert metrics.compute_moments(metrics.sum_moments(values)).mean == 70
    assert metrics.sum_moments([values, values])[0].tolist() == [2, 2, 0, 2]
    assert metrics.count_histogram(values, [0, 75]).tolist() == [0, 2, 1]
    with pytest.raises(ValueError, match="values has nan"):
        metrics.count_categories(np.ma.masked_equal([0, 1], 1), 2)


@pytest.mark.parametrize(
    ("values", "edges"),
    [
        (np.array([47, 48, "NaT", 200], "m8[h]"), np.array([2, 7], "m8[D]")),
        (np.array(["2019", "2020", "NaT", "2023"], "M8[ns]"), np.array(["2020", "2022"], "M8[D]")),
    ],
)
def test_histogram_compares_times_by_their_units_and_omits_nat(values, edges):
    assert metrics.count_histogram(values, edges).tolist() == [1, 1, 1]
    with pytest.raises(ValueError, match="dtype"):
        metrics.count_histogram(values, [2, 7])
    with pytest.raises(ValueError, match="dtype"):
        metrics.count_histogram([2, 7], edges)
    with pytest.raises(ValueError, match="dtype"):
        metrics.sum_moments(values)


@pytest.mark.parametrize("edge_dtype", [np.float32, np.float64])
@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64])
def test_value_on_an_edge_is_in_the_bin_above_it(dtype, edge_dtype):
    edges = np.arange(1, 10) / 10

    counts = metrics.count_histogram(edges.astype(dtype), edges.astype(edge_dtype))

    assert counts.tolist() == [0] + [1] * 9
    assert metrics.count_scores([0] * 9, edges.astype(dtype), 10)[0].tolist() == [0] + [1] * 9


def test_value_on_an_edge_stays_below_the_next_edge_that_rounds_to_it():
    assert metrics.count_histogram(np.float16([2048]), [2048, 2049]).tolist() == [0, 1, 0]


@pytest.mark.parametrize("offset", [0, 1e3, 1e6, 1.78e9, -1e12])
@pytest.mark.parametrize("step", [0, 0.01, 1, 1000])
def test_deviation_is_right_or_nan_with_a_warning(offset, step):
    values = offset + step * np.stack([np.arange(60_000) * 37 % 60] * 2, axis=1)
    sums = sum(metrics.sum_moments(part) for part in np.split(values, 20))

    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        moments = metrics.compute_moments(sums)

    assert moments.mean == pytest.approx(values.mean(0))
    if caught:
        assert "subtract" in str(caught[0].message) and abs(offset) > max(1e4, 1e7 * step)
        assert np.isnan(moments.standard_deviation).all()
    else:
        assert moments.standard_deviation == pytest.approx(values.std(0), rel=0.01, abs=1e-3)


def test_value_that_equals_a_float32_edge_is_in_the_bin_above_it():
    edges = np.float32([0.1, 0.7, 0.9])

    for values in (edges, edges.tolist(), [0.1, 0.7, 0.9]):
        assert metrics.count_histogram(values, edges).tolist() == [0, 1, 1, 1]


def test_float8_tensor_is_converted():
    torch = pytest.importorskip("torch")

    assert metrics.sum_moments(torch.ones(3).to(torch.float8_e4m3fn)).tolist() == [3, 3, 3]


@pytest.mark.parametrize("library", ["ml_dtypes", "torch"])
def test_bfloat16_value_on_an_edge_is_in_the_bin_above_it(library):
    module, edges = pytest.importorskip(library), np.arange(1, 10) / 10
    if library == "torch":
        values = module.tensor(edges).bfloat16()
    else:
        values = edges.astype(module.bfloat16)

    assert metrics.count_histogram(values, edges).tolist() == [0] + [1] * 9
    assert metrics.count_scores([0] * 9, values, 10)[0].tolist() == [0] + [1] * 9


@pytest.mark.parametrize(("value_unit", "edge_unit"), [("ns", "D"), ("D", "ns")])
def test_date_beyond_the_other_arguments_unit_is_refused(value_unit, edge_unit):
    values, edges = (
        np.array(["2020-01-01", "9999-12-31" if unit == "D" else "2022-01-01"], f"M8[{unit}]")
        for unit in (value_unit, edge_unit)
    )
    with pytest.raises(ValueError, match="9999-12-31"):
        metrics.count_histogram(values, edges)
    assert metrics.count_histogram(values.astype("M8[s]"), edges.astype("M8[s]")).sum() == 2


@pytest.mark.parametrize("item", [np.timedelta64(1, "D"), np.datetime64("2020")])
def test_list_of_times_with_a_none_is_refused(item):
    with pytest.raises(ValueError, match="expected numbers"):
        metrics.sum_moments([item, None])


def test_list_with_a_date_beyond_another_items_unit_is_refused():
    values = [np.datetime64("2020-01-01", "ns"), np.datetime64("NaT", "D")]
    edges = np.array(["2021-01-01"], "M8[D]")

    assert metrics.count_histogram([*values, np.datetime64("2022")], edges).tolist() == [1, 1]
    with pytest.raises(ValueError, match="9999-12-31"):
        metrics.count_histogram([*values, np.datetime64("9999-12-31")], edges)

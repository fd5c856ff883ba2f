"""The fake engine's answer satisfies its schema, as the tutorial promises for the demo."""

import datetime
import enum
import json
import uuid
from typing import Annotated, Literal

import pydantic
import pytest
from openai.lib._pydantic import to_strict_json_schema

from hearthline.testbed.fake_engine.structured_answers import encode_example


class Unit(enum.Enum):
    CELSIUS = "celsius"
    FAHRENHEIT = "fahrenheit"


class Region(pydantic.BaseModel):
    code: Annotated[str, pydantic.Field(pattern=r"^[A-Z]{2}-\d+$")]
    parent: "Region | None"
    children: "list[Region]"


class Forecast(pydantic.BaseModel):
    unit: Unit
    kind: Literal["daily"]
    regions: Annotated[list[Region], pydantic.Field(min_length=2)]
    day: datetime.date
    issued_at: datetime.datetime
    duration: datetime.timedelta
    forecast_id: uuid.UUID
    rain: Annotated[float, pydantic.Field(gt=0, lt=1)]
    year: Annotated[int, pydantic.Field(ge=1900, multiple_of=7)]
    name: Annotated[str, pydantic.Field(max_length=3)]
    position: tuple[float, float]


def test_example_is_accepted_by_its_model():
    assert Forecast.model_validate_json(encode_example(to_strict_json_schema(Forecast)))


@pytest.mark.parametrize("schema", [None, {}, {"type": "object"}])
def test_example_without_properties_is_an_empty_object(schema):
    assert json.loads(encode_example(schema)) == {}


def test_schema_without_an_example_is_refused():
    with pytest.raises(ValueError, match="no placeholder value"):
        encode_example({"type": "boolean", "not": {"enum": [True, False]}})
